# A node with `--lock-memory 2048` took its share of the shards, served nobody, and was ready

Ids: u4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The unit was left out, so the size was read as bytes. Every call for that node's shards hung, while the status said `ready`.

**Cause.** There was no least size. Links get half of the lock memory, and one needs 28 KiB, so all were refused.

**Fix.** A node refuses to start with less than 1 MiB, and says to give a unit.

**Cost.** None.

**Test.** `TestAMistakeGetsOneClearLine` and `TestTheLeastLockMemoryServesOverTLSInAFolderOfAnyName` in `cmd/rowlock/up_test.go`.
