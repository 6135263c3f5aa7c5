# A node that started after one record was deleted from an external etcd granted keys that others held

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** One shard's record was deleted, and a new node started. Some 3 s later it granted a key whose first holder still passed `Validate`, with a lower fence. A restart of all nodes made that shard's fences fall too. With the list of grantors deleted instead, the key was held twice after some 17 s.

**Cause.** The running nodes see a deletion, and serve on without etcd. A node that started later took the shard for one that had never been placed, and gave it epoch 1 at once. Without the list it took itself for the cluster's first grantor, and did not wait for the leases of the earlier ones. The old nodes used to end at a deletion, so it was the fix for that which left them serving beside the new one.

**Fix.** Once every shard and the list have a record, the controller writes `/rowlock/map/placed`. A node that finds that key without all of those records treats the etcd as damaged, and says which is missing.

**Cost.** One new key in an external etcd, which release 0.1.0 ignores. It left some deletions unnoticed, and [has since become a tally](a-later-node-misses-some-deletions-in-an-external-etcd.md).

**Test.** `TestANewNodeDoesNotJoinAnEtcdThatHasLostARecord` in `internal/node/founding_test.go`.
