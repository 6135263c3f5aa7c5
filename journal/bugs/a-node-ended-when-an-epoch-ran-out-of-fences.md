# A node ended when one of its shards had used all the fences of an epoch

Ids: none (found by reading). State: fixed.

**How it showed.** It was never seen. At a million fences a second in one shard it takes three months without a move or a restart, and then all transactions on the node would have been aborted.

**Cause.** A fence has 43 bits for its count within the epoch. The owner panicked when they were used up, and nothing began a new epoch before then.

**Fix.** Once a second the agent asks for the shards that have used half. If the coordinators answer, it moves each to this same node, which keeps its locks under the next epoch. If that is still not done at seven eighths, the shard stops taking requests, as in a heavy move: its holders keep their locks, calls fail as unavailable, and no fence is repeated.

**Cost.** The shard's calls wait for one write to etcd, once in 2^42 fences. A shard that is at the very last epoch stops serving at seven eighths.

**Test.** `TestAShardBeginsANewEpochBeforeItsFencesRunOutAndAbortsNobody` in `internal/node/epochs_test.go`, and `TestAShardWhoseNextEpochIsLateStopsBeforeItsFencesRunOut` in `internal/core/owner/move_test.go`.
