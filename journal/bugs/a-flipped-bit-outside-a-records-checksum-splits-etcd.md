# A flipped bit outside a record's checksum splits etcd

Ids: none (found later). State: fixed on Linux, and open on macOS.

**Found by** a model-run check from outside.

**How it showed.** One bit was flipped in a running coordinator's database, in the revision of a setting's record. The setting was changed and confirmed, and another node restarted.
In six runs of six, either the setting went back everywhere, or the cluster did not become ready again. Of 16 runs that went on to a full start, three lost the setting for good.
With the bit in the tag of the value's field, the value read as empty, and a node with a good disk never joined.

**Cause,** by reading. [The checksum](a-flipped-bit-in-etcd-spread-to-every-folder.md) covers a record's key and value, and not etcd's own fields. Each member judges a conditional write by its own database, so the damaged one skips a write that the others make.
Its records then differ from theirs, all with good checksums, and nothing compares the members. A value that has lost its checksum's line passes as one of an earlier release.

**An attempt that failed.** etcd can compare its members' hashes. With `CorruptCheckTime` at 1 s, in one run, the three changes after the split all failed, a restarted node did not join, and no shard served until a full start.
The setting was kept, and a run with no flip was clean. But the check leaves the outage, and a window in which a wrong record can be saved, so it was left out. It would need a rule that replaces the member which differs.

**Fix.** No later process reads a member's database, so it is now a file in memory (`memfd_create`), which needs no path and no clearing up after a kill. The log stays in the folder, and has checksums.
A snapshot that a member receives still passes through the folder. Its checksum is taken on the way in, and compared when it is read into memory. If they differ the member fails, and its node starts another.

etcd takes only a path, so the file is handed over through a private variable of etcd's, by `go:linkname`. It is for the whole process, and any other path is opened as before.
Two other ways were not built. A link to a file in memory would not last, since etcd renames each snapshot over it. A folder in `/dev/shm` would outlive a kill.

**Cost.** The database's pages, which were in the page cache, can no longer be evicted, and those of an abandoned member stay until the process ends. A member that is defragmented by hand counts as damaged, and is replaced.

**Test.** `TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged` in `internal/node` has both flips. `TestAMemberUsesNoSnapshotThatItsDiskHasDamaged` and
`TestAMemberThatStartsAgainKeepsItsDatabaseAndOneThatStopsFreesIt` are in `internal/cluster/coordinator`. All three fail without the fix.

**Still open.** macOS has no such files, and a sandbox may forbid them. The database is then on the disk as before, and the node logs that. Nothing was tried for macOS, and it has no marked test, since no machine with it was at hand.
