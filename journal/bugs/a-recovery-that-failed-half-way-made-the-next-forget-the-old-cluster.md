# A recovery that failed half way made the next one forget the old cluster

Ids: none (found later). State: fixed, but for the last case, which was ended by a changed rule.

**Found by** a model-run check of the running system.

**How it showed.** `rowlock recover` handed its checkpoint to one old coordinator, and failed at the next, which could not write. The new coordinators heard of the new ID, and their status advised another recovery. That went through without `--stopped`. When the other old coordinators had room again, they started the old cluster, and one key was held twice, for good. In a second case the old cluster had its quorum back, in full reach, when the second command went through.

**Cause.** A recovery took the old coordinators from the latest checkpoint alone, which was the failed recovery's. And it dropped the answers of nodes with a former ID as those of another cluster, so it did not see their quorum.

**Fix.** A recovery's checkpoint lists the old coordinators that it retires. Until that cluster has started, the next recovery counts them as old coordinators: each takes the new checkpoint, or must be named with `--stopped`. It can only start after all of them have taken it. A recovery also heeds nodes with a former ID. It refuses if one has a quorum, reserves them, and begins above their epochs. The retired are now handed the checkpoint in the order of their names.

**Cost.** The cluster's record has a new field. Release 0.1.0 drops it, so a recovery that runs on such a node, or on one that has learnt the failed recovery from it, can still forget. If the old cluster serves again beside nodes that have the failed recovery's ID, the operator must stop and empty those. The model-run review also proposed that a cluster with a quorum give way to its successor. That was not tried, since the late write of a failed recovery would then end a live cluster.

**Test.** `TestARecoveryThatHasFailedHalfWayRetiresNobodyForTheNext` and `TestNoRecoveryIsMadeBesideTheQuorumOfAFormerCluster` in `internal/node/recover_test.go`.

**Coordinators that were moved in between.** A model-run check of the fix let the old cluster go on after the failed command, and moved two of its coordinators. Those were then cut off with their quorum, the other nodes followed the failed recovery, and the next went through without `--stopped`. One key was held twice, for good. The list of the retired was from before the moves, and a node forgot its later list when it took the new ID.

A node that follows a recovery which has not started, and which began from an earlier list than its own, now adds its own coordinators to the retired. The next recovery counts those of every node in reach. That can only make it ask for more nodes. If no node in reach has heard of the moves, the new coordinators are still unknown to it, as they would be to any recovery. Lists are compared by their versions, so by reading it also misses them if further recoveries have failed meanwhile, among nodes that never heard of the moves. `TestARecoveryAsksForACoordinatorThatWasMovedInAfterTheLastOneFailed` is beside the others, and `TestSoItDoesIfNoNodeInReachHasHeardOfThatMove` shows the first open case.

**The last fix.** The list of the retired is gone. A forced recovery makes all its parties the new cluster's [keepers](../keepers.md), so the next must hear them or give them up. A node that has missed moves still lists as keepers the nodes that became coordinators. That a forced recovery cannot list nodes which joined after every folder in its reach was written is part of [the operator's word](../../docs/guarantees.md#there-is-one-cluster). `TestARecoveryAtANodeThatMissedTwoMovesNamesTheNewCoordinators` and `TestARecoveryAsksForTheCoordinatorOfOneThatFailedHalfWay` are in `internal/node/recover_test.go`.

**Changed rule.** That last case ended because the command asks more nodes, and refuses where it used to go through. So it counts as a changed rule, and not as a fix.
