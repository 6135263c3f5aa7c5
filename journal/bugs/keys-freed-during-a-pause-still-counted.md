# Keys that were freed during a client's pause still counted against a sharded table's limit

Ids: c4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A client with a long lease was paused for over 2 s just after a `RollbackTo` or an `Unlock`. That returned nil, and then a `Lock` of one key failed with `ErrLimit`.

**Cause.** An answer that is older than its lease is asked for again as a check, and the counts of entries that it carried were dropped.

**Fix.** The counts are taken from the old answer, since no later one has been read.

**Cost.** None.

**Test.** `TestKeysFreedDuringAPauseNoLongerCount` in `lab/sim/world/pause_test.go`.
