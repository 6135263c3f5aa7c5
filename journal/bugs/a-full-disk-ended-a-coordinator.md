# A coordinator whose disk was full ended its whole process

Ids: o5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The next write that the embedded etcd could not make ended the node, and every transaction with a lock there was aborted.

**Cause.** etcd calls its logger's `Fatal` or `Panic` when it cannot write its log, its database or a snapshot, at its start or later. Apart from that, a node that could not save its own checkpoint ignored the answers to its greetings, and did not follow the coordinators when they moved.

**Fix.** Both calls now park their goroutine and tell the supervisor, which abandons that member (`coordinator/failure.go`). The member may hold any of etcd's locks, so nothing waits for it. But it must not go on voting, so its transport and its raft node are stopped directly, and its log is truncated to give the room back. The supervisor tries the folder once a second, and rejoins as a learner when 20 MiB are free. If members fail although there is room, it doubles its wait. A node that cannot save a checkpoint now believes greetings from its own cluster, and takes up the new addresses of etcd all the same.

**Cost.** Each abandoned member leaves some goroutines and its database's mapping until the process ends. Stopping raft reads three private fields of etcd's by reflection. A coordinator without a vote fails `/readyz`, as it always has. If a majority's disks fill at once, etcd is started afresh when they have room, and that aborts all transactions.

**Test.** `TestAFullDiskCostsACoordinatorOnlyItsVote`, `TestACoordinatorVotesAgainOnceItsDiskHasRoom` and `TestAnOwnerWithAFullDiskFollowsTheCoordinatorsWhenTheyMove` in `internal/node/disk_linux_test.go`. `TestAMemberThatFailsIsReplaced`, `TestAMemberThatIsAbandonedSendsNothingMore` and `TestAMemberThatCannotWriteAtItsStartIsAnError` in `internal/cluster/coordinator/failure_test.go`.
