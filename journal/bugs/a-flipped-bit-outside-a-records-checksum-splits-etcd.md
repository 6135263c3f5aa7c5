# A flipped bit outside a record's checksum splits etcd

Ids: none (found later). State: fixed.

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

**Where there are no such files.** The database used to stay on the disk there. A Linux node that is forbidden `memfd_create` now refuses to start, unless it can never be a coordinator.
To refuse on macOS would have ended `rowlock up` and `--single` there, and its shared memory cannot be written with `pwrite`, as bbolt does. So the database is a file without a path, whose pages etcd locks in memory (`mlock`).
They are written to the disk, and never read from it. If they cannot be locked, the member fails. They are unlocked for an instant when the file grows, and a snapshot is written an instant before it is locked.

`TestNoMemberStartsWhereFilesInMemoryAreForbidden` and `TestAPinnedDatabaseIsLockedInMemoryAndHasNoPath` fail without those changes. The second runs the code for macOS on Linux. It has not been run on macOS, since no such machine was at hand.
