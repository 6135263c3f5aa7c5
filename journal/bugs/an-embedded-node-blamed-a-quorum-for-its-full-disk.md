# An embedded node blamed a quorum for its full disk

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `server.Start` of a `Single` node on a disk of 1 MB waited out its context, and said that it waited for "a quorum of its coordinators". Only the log had the cause.

**Cause.** A node that had not joined always gave the same reason.

**Fix.** `Start` and `Ready` give the coordinator's own reason if it has one. The node still waits for room until the context ends, as any coordinator does.

**Cost.** None.

**Test.** `TestAStartThatWaitsForRoomOnItsDiskSaysSo` in `server/disk_linux_test.go`.
