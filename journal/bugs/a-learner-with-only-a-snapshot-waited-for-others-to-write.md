# A coordinator that rejoined an idle etcd with a long history waited ten seconds or more for its vote

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** After 11,000 writes, a member that was stopped took 7 to 12 s to vote again, and once had not after a minute. It used a whole core meanwhile. A node that restarts writes its own record, which hides this. One that only replaces its member, as after a full disk, does not.

**Cause.** The learner's announcement came to it as part of its first snapshot, and nothing followed. etcd counts nothing as applied until an entry follows a snapshot. So it refused to repeat the announcement, for being over 5,000 entries behind, and the supervisor did not see that the learner had caught up. Only the next compaction ended that, and the supervisor gives a learner up after as long.

**Fix.** While a learner has only a snapshot, its supervisor writes an entry that changes nothing.

**Cost.** None.

**Test.** `TestALearnerThatHasOnlyASnapshotDoesNotWaitForOthersToWrite` in `internal/cluster/coordinator/coordinator_test.go`.
