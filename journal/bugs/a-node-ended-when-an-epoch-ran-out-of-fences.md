# A node ended when one of its shards had used all the fences of an epoch

Ids: none (found by reading). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was never seen. At a million fences a second in one shard it takes three months without a move or a restart, and then all transactions on the node would have been aborted.

**Cause.** A fence has 43 bits for its count within the epoch. The owner panicked when they were used up, and nothing began a new epoch before then.

**Fix.** Once a second the agent asks for the shards that have used half. It writes the next epoch of each to etcd, with the same owner, and goes on serving meanwhile. Once the map shows that epoch, the shard stops, gets its lease, and opens again with its locks. If that is still not done at seven eighths, the shard stops taking requests, as in a heavy move: its holders keep their locks, calls fail as unavailable, and no fence is repeated.

The first version of this fix froze the shard before it wrote, as a move does. An etcd that was full, and so answered reads and refused writes, then kept the shard down and aborted all its holders.

**Cost.** The shard's calls wait for one round trip to the coordinators, once in 2^42 fences. If its owner loses etcd in the very instant after the write, while the coordinators see that, the node's lease lapses until it has heard. A shard that is at the very last epoch stops serving at seven eighths.

**Test.** `TestAShardBeginsANewEpochBeforeItsFencesRunOutAndAbortsNobody` and `TestAShardServesOnWhileEtcdCannotRecordItsNextEpoch` in `internal/node/epochs_test.go`, and `TestAShardWhoseNextEpochIsLateStopsBeforeItsFencesRunOut` in `internal/core/owner/move_test.go`.
