# Under a raised budget, asking again adds weight after a large call has failed

Ids: none (found later). State: open.

**Found by** a tester of the running system, as [the same bug for any call](asking-again-adds-weight-after-a-failed-call.md).

**How it showed.** A transaction holds a range under a budget of 100,000. A call names more than 10,000 new keys inside it, and fails. Asking again for keys that have counted then adds weight, up to the number that the call named beyond 10,000. That breaks rules 1 and 14.

**Cause.** Those keys go into the sketch before their call is granted, and the sketch knows only how many of its keys have counted.

**Fix.** To keep all of them apart until the grant was tried, and [stalled the owner for seconds](millions-of-keys-inside-a-range-stalled-their-owner.md).

It is left to try to have `Work` note them after the grant. The answer must already give their weight, so the call would have to know which of them its transaction's other calls have had counted meanwhile, without going through them all.

**Cost.** None.

**Test.** `TestAskingAgainAddsNoWeightAfterALargeCallHasFailed` in `internal/core/locktable/sketch_test.go`.
