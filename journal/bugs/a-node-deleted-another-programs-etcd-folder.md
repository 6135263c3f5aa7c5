# A node deleted whatever was called `etcd` in its data folder

Ids: u5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A node that was started with `--dir /var/lib` deleted `/var/lib/etcd` without a word, even if it was no coordinator, and even with `--etcd`.

**Cause.** No member of etcd may start from what an earlier process wrote, so the supervisor removed the whole folder at every start and every stop.

**Fix.** It removes only the folders inside that have the name of an attempt (twelve letters of base 32) and hold nothing but `member`. Release 0.1.0 named its folders in the same way, so an upgrade clears those too, and its sockets. The layout has not changed, so going back works. Release 0.1.0 still deletes the whole folder.

**Cost.** An empty folder `etcd` stays behind when a coordinator stops.

**Test.** `TestANodeDeletesOnlyWhatItsMembersMade` in `internal/cluster/coordinator/folder_test.go`.
