# A flipped bit outside a record's checksum splits etcd

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** One bit was flipped in a running coordinator's database, in the revision of a setting's record. The setting was changed and confirmed, and another node restarted.
In six runs of six, either the setting went back everywhere, or the cluster did not become ready again. Of 16 runs that went on to a full start, three lost the setting for good.
With the bit in the tag of the value's field, the value read as empty, and a node with a good disk never joined.

**Cause,** by reading. [The checksum](a-flipped-bit-in-etcd-spread-to-every-folder.md) covers a record's key and value, and not etcd's own fields. Each member judges a conditional write by its own database, so the damaged one skips a write that the others make.
Its records then differ from theirs, all with good checksums, and nothing compares the members. A value that has lost its checksum's line passes as one of an earlier release.

**An attempt that failed.** etcd can compare its members' hashes. With `CorruptCheckTime` at 1 s, in one run, the three changes after the split all failed, a restarted node did not join, and no shard served until a full start.
The setting was kept, and a run with no flip was clean. But the check leaves the outage, and a window in which a wrong record can be saved, so it was left out. It would need a rule that replaces the member which differs.

**What is left to try.** No later process reads a member's database, so it need not be on a disk. But etcd takes a path, and renames each snapshot that it receives over the database, so a link to a file in memory would not last.
Its whole folder would have to be in memory, which needs a place on every platform and in containers, and clearing up after a kill. That has not been built.

**Test.** `TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged` in `internal/node` is marked as expected to fail. It shows the first step of both cases, since what follows depends on which member a node asks.
