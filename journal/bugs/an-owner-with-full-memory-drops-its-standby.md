# An owner whose lock memory is quite full drops its standby

Ids: none (found later). State: open.

**Found by** a model-run reading of the code, for every place where a copy is dropped.

**How it showed.** In a test, a release at such an owner dropped the standby. Had the owner then failed, its prepared locks would have been lost. A model-run check then showed that loss on real processes with `--lock-memory 64MiB`. The standby was silent, and transactions that had been admitted before became mirrored.

**Cause.** What is queued for a standby is charged to lock memory, and the stream fails if that has no room.

**Attempts.** Two ways there are closed: [a long queue](a-long-queue-cost-a-shard-its-silent-standby.md), and [a large call](a-call-that-barely-fitted-cost-the-standby.md). To overdraw the memory would break rule 11.1. What is left to try is that a branch pays for its last entries when it is mirrored.

**Test.** `TestAnOwnerWhoseLockMemoryIsFullKeepsItsStandby` in `internal/core/owner`.
