# A slow read from etcd could undo what a coordinator had heard meanwhile

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading, and shown in a unit test. A coordinator that heard of a later checkpoint during a read from the quorum, and kept it in memory only, went back to the one that it had read. One whose disk is full has only that memory to tell the others what it knows.

**Cause.** To tell whether there had been news during the read, `Refresh` looked only at the disk.

**Fix.** It looks at all that the node knows.

**Cost.** None.

**Test.** `TestASlowReadDoesNotUndoWhatWasHeardMeanwhile` in `internal/cluster/coordinator/coordinator_test.go`.
