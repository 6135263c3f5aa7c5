# A sharded grant showed a fence that it had given back

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `Grant.Fence` was below that of an earlier grant of the same key. `FenceOf`, which the documents say to use, was right.

**Cause.** It was the lowest of all answers, even for a part that was later given back and granted again.

**Fix.** It is the lowest of the parts that the call ends with.

**Cost.** None.

**Test.** `TestTheFenceOfAShardedGrantIsNotThatOfAPartWhichWasGivenBack` in `lab/sim/world`.
