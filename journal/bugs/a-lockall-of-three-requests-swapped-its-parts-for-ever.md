# A `LockAll` whose requests passed the budget in pairs swapped its parts for ever, and hid a cycle

Ids: none (found later). State: fixed.

**How it showed.** With no fault, a `LockAll` of three requests in one table waited for a replacement behind a coarsened range. It asked for its parts and gave them back in every round trip, for as long as the range stood. A cycle through it was never broken, since no edge lasted long enough to be confirmed. That breaks rule 12. The simulator showed it at seed 4010000846 of commit 26964a4d.

**Found by** the simulator.

**Cause.** Two earlier fixes combined badly.

1. The part that waits [remembers the keys of those that are given back](a-scan-makes-a-waiting-lockall-hold-a-part.md). When the first was given back, the third was granted in the room that it left, and was given back too. Together their keys did not fit, so the owner planned without them, and granted the part that waited.
2. The client's guard against such swaps had been [limited to transactions with another call out](a-lockall-kept-a-part-after-two-holders-of-a-gap.md). So nothing ended them. The same happened with two requests if the owner was too short of memory to remember anything.

**Fix.** The owner does not add a part to the keys that it remembers if those would not fit beside it (`remember` in `locktable/together.go`). And from its fourth swap on, a call's guard holds whatever its transaction does (`noteSwap` in `holder/span.go`).

**Cost.** One more plan for each part that is given back. A call whose replacement has come free four times, the last two within 2 s, keeps a part for 2 s. It gives that back to a call that waits for it, unless it has been on a cycle.

**Test.** `TestALockAllWhoseRequestsPassTheBudgetInPairsWaitsQuietlyAndHoldsNothing` and `TestACycleThroughSuchALockAllEndsInTime` in `lab/sim/world/replacement_test.go`. Each half of the fix is needed for one of them.
