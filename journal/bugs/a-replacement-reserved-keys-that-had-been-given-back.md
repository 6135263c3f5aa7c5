# A waiting replacement reserved keys that had been given back, until its next look

Ids: none (found later). State: fixed.

**Found by** the review.

**How it showed.** The test of [a replacement that took in a failed call](a-replacement-that-waited-took-in-a-call-that-failed.md) had been changed to let the shard finish its work first, and failed as it was written. A call fails, or is rolled back, while another call of its transaction waits for a replacement that reaches to its key. A `TryLock` of that key then fails with `ErrConflict`, against rule 2. It takes an owner so busy that the `TryLock` is served before the replacement's next look.

**Cause.** A loss only wakes the transaction's waiting calls. Their reservations stay as they are until `Work` comes to them.

**Fix.** Before a call that does not wait is planned, the outdated replacements in its way are planned and parked afresh (`renewReservations` in `locktable/queue.go`). A call that waits needs nothing of the kind, since that look wakes it.

**Cost.** Such a call can take as long as four looks. If more than four outdated replacements are in its way, the others reserve nothing until their looks, and can lose a gap.

**Test.** `TestAFailedCallLeavesNothingInAReplacementThatHasWaited`, as it was first written, and `TestKeysThatWereRolledBackFailNoCallThroughAWaitingReplacement` in `internal/core/locktable/policy_test.go`.
