# A node that starts after certain records were deleted from an external etcd does not notice

Ids: none (found later). State: open.

**How it showed.** It was found by reading. In the test a table's settings are deleted, or a shard's record together with `/rowlock/map/placed`, and a new view of the map takes what is left for the whole.
So such a node has the default settings for that table. It takes the shard for one that was never placed, with the outcome that [a-new-node-took-a-deleted-shard-for-a-new-one.md](a-new-node-took-a-deleted-shard-for-a-new-one.md) describes: keys held twice, and lower fences.

**Cause.** Running nodes see a deletion in their watch. A later node has only what is left, and nothing there says which tables have settings, or that `placed` was ever written.

**Fix.** Not reached. No mark in etcd can be enough, since it can be deleted too: `placed` was that attempt. A node that joins would have to compare the map with its own folder and with the running nodes.
Rowlock deletes none of these keys, and an external etcd is required to keep what it has acknowledged.

**Cost.** None.

**Test.** `TestANewViewNoticesAnyRecordThatWasDeleted` in `internal/cluster/placement/placement_test.go`.
