# A yield that was due was missed when its obstacle came and went

Ids: k12. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** In one seed of the simulator in 96,000, with no fault, a transaction that held others up waited for an idle holder for over a second.

**Cause.** When a holder said that it would yield, its owner told it at once only of waiters that were parked on it. The others were left to the rounds, and four of those in a row fell at moments when it was not stuck.

**Fix.** The owner looks for any waiter as soon as the holder says that it would yield.

**Cost.** One search of a small transaction's locks for each such report.

**Test.** `TestAHolderThatWouldYieldIsToldAtOnceOfAWaiterThatIsParkedElsewhere` in `internal/core/owner/yield_test.go`.
