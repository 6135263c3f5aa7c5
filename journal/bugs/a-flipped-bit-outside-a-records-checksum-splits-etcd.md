# A flipped bit outside a record's checksum splits etcd

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** One bit was flipped in a running coordinator's database, in the revision of a setting's record. The setting was changed and confirmed, and another node restarted.
In six runs of six, either the setting went back everywhere, or the cluster did not become ready again. Of 16 runs that went on to a full start, three lost the setting for good.
With the bit in the tag of the value's field, the value read as empty, and a node with a good disk never joined.

**Cause,** by reading. [The checksum](a-flipped-bit-in-etcd-spread-to-every-folder.md) covers a record's key and value, and not etcd's own fields. Each member judges a conditional write by its own database, so the damaged one skips a write that the others make.
Its records then differ from theirs, all with good checksums, and nothing compares the members. A value that has lost its checksum's line passes as one of an earlier release.

**What is left to try.** No later process reads a member's database, so it need not be on a disk. But etcd takes a path, and renames each snapshot that it receives over the database, so a link to a file in memory would not last.
Its whole folder would have to be in memory, which needs a place on every platform and in containers, and clearing up after a kill. That has not been built.

**Test.** `TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged` in `internal/node` is marked as expected to fail. It shows the first step of both cases, since what follows depends on which member a node asks.
