# Waiting calls grew past lock memory, since nothing was admitted after a call's first look

Ids: t3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction with 4,999 ranges and 100 waiting calls gained two keys, and lock memory went from 1 MiB to 310 MiB, of 64 MiB. In a second case, batches of 4,000 keys piled up behind a range until memory was short, and took twice as much when they were granted.

**Cause.** A later look parked or granted a call without admission, whatever its need had become. And keys that wait as a run cost 24 bytes each, but about 55 when they are held in the hash table.

**Fix.** A look admits whatever a need has grown by, and fails the call with `ErrLimit` if there is no room. Keys that wait as a run are charged from the start for the index that they may need, so a call whose need has not grown is never refused after it has waited.

**Cost.** A large waiting call is charged about three times as much, so fewer can wait when memory is short.

**Test.** `TestWaitersStayWithinMemoryWhenTheyComeToNeedAReplacement` and `TestWaitersStayWithinMemoryWhenTheyAreGranted` in `internal/core/locktable/memory_test.go`.
