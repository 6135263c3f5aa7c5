# A flipped bit in one member of etcd spread to every folder

Ids: none (found later). State: fixed for what the checksum covers. [The rest has its own file](a-flipped-bit-outside-a-records-checksum-splits-etcd.md).

**Found by** a model-run check from outside.

**How it showed.** One bit of a budget was changed in a running coordinator's database. A node that restarted read the wrong budget from it, and after a full start every folder had that.

**Cause.** etcd has no checksum for what it reads from its database, and the records had none of their own.

**Fix.** Each record carries the checksum that folders have, which here covers its key too. A member that gives a damaged one counts as refusing, so the next is asked. With only the check in the view, the node that had read it stopped believing etcd, and never became ready.

**Cost.** 23 bytes for each record. Those that an earlier release left in an external etcd are read unchecked. One that is edited by hand now counts as damaged.

**Test.** `TestARecordWithAFlippedBitGetsIntoNoCheckpoint` in `internal/cluster/placement`.
