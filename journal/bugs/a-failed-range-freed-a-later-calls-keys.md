# A range that failed freed the keys of a later call

Ids: none (found later). State: fixed.

**Found by** the comparison of the records with their naive model, in CI. No release had it.

**How it showed.** A transaction at its limit has a `LockRange` out, and a later `Lock` of it is granted keys inside that range. The range is then granted in place of two of them, and its call fails.
Those two keys were free, while the transaction believed that it held them. So they could be held twice.

**Cause.** It came with the fix of [a range that could not be taken back](a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md). A range displaced the entries of any call, but only those of earlier calls were put back.

**Fix.** It displaces only those of earlier calls. To put back a later call's would bring them back also when that call has failed meanwhile.

**Cost.** Such a range got a false `ErrLimit`. It now displaces the entries of a later call that has returned, and is given back before a rollback takes those.

**Test.** `TestARangeDisplacesALaterCallsKeysOnlyOnceThatHasReturned` in `internal/core/held/limits_test.go`.
