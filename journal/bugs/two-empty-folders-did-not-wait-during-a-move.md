# During a move, two empty folders of three did not make the cluster wait

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** By reading, and then in a test. After a full stop during a move, the coordinators started although two of the three on the new list had empty folders. A setting or an epoch that only those two had saved was lost.

**Cause.** A plan counted the folders that had caught up among all four nodes of the move, and needed only two. A change is saved by a majority of the new list, so the folder of the coordinator that is leaving proves nothing.

**Fix.** Only the new list counts. That alone would have taken a target that had not yet joined etcd for a second empty folder. So any folder now counts as caught up once its node has read a checkpoint from a quorum, which every node does before it joins the cluster.

**Cost.** If the target of a move still runs 0.1.0 and has not joined etcd yet, a full stop with one empty folder needs `rowlock recover`.

**Test.** `TestTwoEmptyFoldersOfThreeWaitDuringAMoveToo` in `internal/cluster/membership/decide_test.go`.

**Since then.** The [keepers](../keepers.md) have replaced this fix, and its tests with theirs.
