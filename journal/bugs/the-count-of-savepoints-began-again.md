# After four billion savepoints, a rollback freed locks from before its savepoint

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. Its twins were found by reading.

**How it showed.** One transaction locked a key, and then took savepoints in a loop for 27 minutes. `RollbackTo` its latest savepoint returned nil, so did `Validate`,
and another client was granted that key.

**Cause.** A savepoint is a level of 32 bits, and the count began again at 0.

**Fix.** The count stops at its last level. A savepoint that is taken there marks nothing, so `RollbackTo` and `Unlock` refuse it with `ErrLimit`.
The transaction keeps its locks, and its earlier savepoints still work.

**Twins.** Two more counts of 32 bits were compared by size, and are fixed too.

- A transaction's lapses in one shard make the stamps of the edges to it. If the shard had moved and the count then began again, a stamp no longer changed when its edge lapsed,
  so a cycle that had gone could have been confirmed. The count now begins again for all the transaction's claims at once.
- After the last possible rollback of the public API, a late copy of one was refused as out of turn, which says that nothing was freed.

The others need nothing. The ids of requests, calls and transactions, and ages, have 64 bits. A call's chunks, a transaction's spares and a session's savepoints take memory each.
The rest (`let_go`, `shed`, `roots`, `gathered`, `shrunk` and a probe's round) are only compared for equality with a recent value, so to begin again changes nothing.

**Cost.** A transaction has at most 4,294,967,295 savepoints. Once in as many lapses, one step goes through all that a transaction holds in a shard.

**Test.** `TestNoSavepointFreesAnEarlierLockHoweverManyThereHaveBeen` in `internal/core/holder/savepoint_test.go`,
`TestAStampChangesThoughTheCountOfLapsesIsUsedUp` in `internal/core/locktable/queue_test.go`, and `TestACopyOfTheLastPossibleRollbackIsNotRefused` in `internal/node/gateway/numbers_test.go`.
