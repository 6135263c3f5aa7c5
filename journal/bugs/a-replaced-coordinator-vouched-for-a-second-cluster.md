# A coordinator that had been replaced vouched for a second cluster

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It was caused by [the pairing of coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). n3 took the place of n0 while n2 was down. Out of n3's reach, an emptied n0, n1 with an old folder, and n2 started a raft group by the earlier list, in which n0 paired with n1. n0 was cut off, and n1, n2 and n3 started the real list again. n1 then restarted beside n0, with a folder that did not show that: it had been put back once more, or its disk had been full. n0 vouched for a plan of two. Both groups served, one key was held twice, and the first holder's `Validate` passed. There was one move, and never more than one old folder.

**Cause.** The proof looked at plans by an earlier list than that of the coordinator that vouches, and not by a later one. It took for granted that every later plan of three includes that coordinator. The simulator brings the former coordinators back only once, and has no fault after that, so it could not come upon this.

**Fix.** Coordinators no longer pair. After a full stop with old folders, the replaced coordinator sees just what any coordinator sees after a power loss, so no rule of its own could tell it not to vouch.

**Cost.** A restart beside a dead coordinator stops the cluster, as it does in release 0.1.0.

**Test.** `TestAReplacedCoordinatorStartsNoSecondClusterWithOneOther` in `internal/node/coordinators_test.go`.

**Since then.** The [keepers](../keepers.md) have replaced this fix, and its tests with theirs.
