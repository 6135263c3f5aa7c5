# Deleting rowlock's keys from an external etcd ended every node

Ids: m14. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** After `etcdctl del --prefix`, every node panicked at once. A record that was not JSON did the same, a damaged member's record ended a node that was starting, and so did a cluster's record with no shards or fewer.

**Cause.** The view of the shard map decoded a deletion as a record, and panicked on any record that it could not decode. Nothing checked the values in a record.

**Fix.** A view takes in no deletion and no damaged record. From then on that etcd counts as silent for the incarnation, and the status says why. A node that is starting waits until the record is mended. The records of the cluster, its shards and its members are checked, the lease and the budgets are held within their bounds, and an answer that does not fit its request counts as none.

**Cost.** A node that has seen damage must be restarted once that is mended. For a node that starts after a deletion, see [a-new-node-took-a-deleted-shard-for-a-new-one.md](a-new-node-took-a-deleted-shard-for-a-new-one.md).

**Test.** `TestNodesOutliveTheDeletionOfTheirKeysInEtcd` and `TestNoRecordInAnExternalEtcdEndsANode` in `internal/node/founding_test.go`, and `TestAViewTakesInNoDamageAndThenBelievesEtcdNoMore` in `internal/cluster/placement/placement_test.go`.
