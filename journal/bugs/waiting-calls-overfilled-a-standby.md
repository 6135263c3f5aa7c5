# Calls that had waited took a standby past its lock memory

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, of [the fix for a full standby](a-standby-with-no-room-discards-prepared-locks.md), which caused it.

**How it showed.** Four waiting calls of prepared transactions were granted seconds after their owners had heard that the standby was full. It reached 108% of its lock memory.

**Cause.** The owner applied the standby's room only while it handled the request, and a call that waits is granted later.

**Fix.** The store asks whenever it plans the growth of a mirrored branch, which it does again before it grants a waiting call. `Store.Bound` is gone.

**Cost.** Such a call can get `ErrLimit` after its wait. [News that is out of date](a-standby-can-pass-its-lock-memory.md) can still overfill a standby.

**Test.** `TestAPreparedCallThatHasWaitedIsRefusedWhatItsStandbyHasNoRoomFor` in `internal/core/owner`.
