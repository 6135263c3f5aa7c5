# A call that barely fitted in lock memory cost its shard the standby

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, for every place where a copy is dropped.

**How it showed.** In a test with little lock memory, a mirrored call was granted, and the owner then dropped a healthy standby.

**Cause.** The call was admitted for its records alone. Its copy, which is queued for the standby, did not fit, so the stream failed.

**Fix.** A mirrored call is refused unless both fit.

**Cost.** A mirrored call that needs over half of the free memory gets `ErrLimit`.

**Test.** `TestACallIsRefusedIfItsCopyWouldNotFitInLockMemory` in `internal/core/owner`.
