# A call for hundreds of keys that had waited was refused its grant, when waiters had filled the memory

State: fixed.

**How it showed.** Calls for some hundreds of keys each queued until lock memory refused the next. When the key was released, the first of them failed with `ErrLimit`. Whether it did depended on the size of a wait to the byte, so a test began to fail when that grew.

**Cause.** A wait's index entries were charged by the size of its transaction, which held nothing. So the last waiter could take memory past the mark for a transaction of its size, by more than the first got back for its grant.

**Fix.** They are charged by the size that the grant would reach.

**Test.** `TestAQueueThatFillsMemoryIsServedWithinIt` in `internal/core/locktable`.
