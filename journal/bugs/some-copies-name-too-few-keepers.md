# Some old folders name too few keepers, and start alone

Ids: none (found later). State: open in part.

**Found by** a model-run check from outside.

**How it showed.** One old folder of three started alone, lost a setting and lowered fences. It had been copied while the cluster had two nodes. So did copies of three folders of seven, made after an earlier release had stopped its nodes in turn.

**Cause.** A cluster of two leaves its second node out of the record, though it could be listed as absent. Earlier releases dropped each stopping keeper without a trace.

**Fix.** The second node of two is listed as absent, by `init` or when it joins. So a start waits for it, and learns of any later keepers from its folder.
That folder must not be empty, or one old folder would still be enough for a loss while the third node is away.

**Cost.** If the coordinator of two nodes restarts while the other is away or has lost its folder, it waits for that node or for `rowlock recover`, which keeps the id. A second node with `--scratch` is not waited for.

**Why earlier releases' copies cannot be mended.** Take two histories in which seven nodes of such a release are stopped in turn, so that the last three folders name only one another.
In the first, four nodes have gone for good, and the three are upgraded. In the second, all seven are upgraded and save a setting, and the three return on copies from before the upgrade, out of reach of the rest.
The three have the same folders, and get the same messages. So either they start in the second history, or no upgrade starts by itself.

To make every upgrade wait for an operator would not help. The nodes could name nobody to wait for, so the operator would only be stating that the folders are not old copies, which [the guarantees](../../docs/guarantees.md#there-is-one-cluster) assume already.
The same holds for a copy that such a release wrote in a cluster of two. Both are the case that [every folder which the copies name is old](copies-do-not-wait-for-a-keeper-that-had-left.md).

**A second model's reading.** The two histories are indeed alike to the three nodes, so no rule can start in the first and wait in the second. But that shows only that one of two promises must give way, and the higher one was chosen:
saved settings and rising fences rank above a start without an operator. If the first start from an earlier release's folders waited for a command, the second history would lose nothing by itself, and the wait would give the other four time to call.
The objection that an operator would only repeat an assumption holds for every `recover --stopped` too. So it is shown that no *automatic* start is safe, and not that no fix is possible.
The limit stands only as a case of every named folder being old, which reads "the keepers" as those that the copies name. The wait would cost one command at each upgrade, and has not been tried.

**Test.** `TestACopyFromAClusterOfTwoWaitsForTheSecondNode` in `internal/node`, and `TestTheOnlyKeeperOfTwoNodesWaitsForTheOthersFolder` in `internal/cluster/membership`.

**Still open.** Copies that an earlier release wrote, since that reading leaves a fix to try. They have no marked test.
