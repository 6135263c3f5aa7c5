# A frozen shard named a standby that had dropped its copy

Ids: none (found later). State: fixed.

**Found by** a model-run sweep of the simulator at b8a2a260: seeds 700787344 and 700309879. It was not reached on real processes.

**How it showed.** A standby was promoted, and opened its shard without a prepared transaction.

**Cause.** The controller withdrew a candidate, and nominated it again. The candidate saw the first record, and dropped its copy. The owner saw only the second.
An owner allows for that: after any new record it wants one more answer before it names a candidate. But it did so only while it served the shard, and this one was frozen for a move to a third node.

**Fix.** A frozen shard asks again too. Both seeds pass at b8a2a260 with that one change.

**Test.** `TestAFrozenShardNamesNoCandidateThatHasDroppedItsCopy`.

## A fault of the oracle

Seed 700800402 was reported beside those two, as a move that had lost a verdict. The victim's branch had ended, and its client, which had not heard of the verdict, began another 2 ms later.
The oracle forgot verdicts only at its audits, every 50 ms, and so took the new branch for the old. It now forgets a verdict as soon as the branch has gone. The planted bug `verdict-not-streamed` is still caught.
