# `rowlock kill` could return while the locks stood on a node that their shard had just moved to

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading, and the test shows it. If a shard moved to a standby between the reading of the map and the question to its old owner, no node that was asked had the transaction.

**Cause.** One round of questions in which nobody had the transaction was taken as proof.

**Fix.** Such a round counts only if no shard's epoch has changed during it. Otherwise the command asks again, and after 10 s of that it fails. At first a node that was cut off from etcd went by its old map, and so still reported success. It now tells the owners that it knows, and then fails.

**Cost.** One more read of etcd for each kill. Without etcd, a kill ends with an error after 3 s even if it has worked.

**Test.** `TestAKillFollowsAShardThatMovesWhileItAsks` and `TestAKillThroughANodeThatIsCutOffFromEtcdClaimsNothing` in `internal/node/inspect/move_test.go`.
