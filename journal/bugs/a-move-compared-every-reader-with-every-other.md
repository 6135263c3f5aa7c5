# A stop aborted thousands of readers of the same keys

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 3,000 transactions held the same 400 keys `Shared`, each taken in two calls whose keys interleave. Their owner got SIGTERM. No other node could take the shard in time, and after 39 s all were aborted. That broke P79, with no fault.

**Cause.** For each record of a transaction with over 64 keys, an import searched the table's common index for that transaction's other records, and so passed every reader at every key. A snapshot did the same for one that had upgraded a key.

**Fix.** That search is now [the one that gives up among others' records](a-call-met-every-reader-of-its-keys.md).

**Cost.** None was measured.

**Test.** `TestAMoveDoesNotCompareTheReadersOfTheSameKeysWithEachOther` in `internal/core/locktable/snapshot_time_test.go`.
