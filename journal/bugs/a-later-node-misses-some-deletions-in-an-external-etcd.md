# A node that started after certain records were deleted from an external etcd did not notice

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A table's settings were deleted, or a shard's record together with `/rowlock/map/placed`, and a new view of the map took what was left for the whole.
So such a node had the default settings for that table. It took the shard for one that was never placed, with the outcome that [a-new-node-took-a-deleted-shard-for-a-new-one.md](a-new-node-took-a-deleted-shard-for-a-new-one.md) describes: keys held twice, and lower fences.

**Cause.** Running nodes see a deletion in their watch. A later node has only what is left, and nothing there said which tables have settings, or that `placed` was ever written.

**Fix.** `placed` now holds a tally: at this revision the map had so many records. No key of the map is ever deleted, so a new view must find that many which etcd created by that revision.
That stays true whatever is written later, so release 0.1.0, which keeps no tally, causes no false alarm. A record that is written again has a later revision, and hides nothing.
Each write of the tally also touches the cluster's record, without which nobody joins. So a view that finds that record touched, and no tally, knows that the tally was deleted.
A setting is confirmed, and a shard is opened, only once its record is in the tally. A controller of this release counts what nodes of 0.1.0 have created within a tenth of a second.

Two twins are fixed too. A running view whose watch had missed a deletion, because etcd had compacted it, now notices at its next read of a change. And a first read of the members no longer takes a deleted `/rowlock/census` to mean that there are none.

A node of 0.1.0 still notices nothing, and a record that it has created is not missed until a node of this release has counted it. If every key is deleted, only the nodes know of the cluster: see [an-emptied-etcd-got-a-second-cluster.md](an-emptied-etcd-got-a-second-cluster.md).

**Cost.** With an external etcd, the first setting of a table and the first placing of the shards take one more write. `placed` has a value, which release 0.1.0 ignores. To put a deleted record back by hand does not mend that etcd: restore a backup.

**Test.** `TestANewViewNoticesAnyRecordThatWasDeleted`, `TestRecordsThatAreInNoTallyNeitherRaiseAnAlarmNorHideADeletion`, `TestAViewNoticesADeletionThatItDidNotWatch` and `TestTheMembersAreReadThoughTheCensusWasDeleted` in `internal/cluster/placement/placement_test.go`.
`TestNoDeletionFromAnExternalEtcdCostsALockAFenceOrASetting` in `internal/node/founding_test.go` uses real processes, and with `-every-deletion` it tries all 512 subsets of nine kinds of record.
