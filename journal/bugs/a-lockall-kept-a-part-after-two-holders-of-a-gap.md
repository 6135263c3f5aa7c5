# A waiting `LockAll` kept a part after two idle holders had followed one another in its gap

Ids: none (found later). State: fixed.

**How it showed.** In the simulator, a call whose requests passed the budget only together waited for an idle holder, and kept a part that another call wanted for over a second. That breaks rule 4.

**Found by** the simulator.

**Cause.** A call whose replacement comes free twice within 2 s keeps a part for 2 s, because [a scan beside it could hide a cycle](a-scan-beside-a-waiting-lockall-hid-a-cycle.md). But it also comes free twice if one holder after another takes a key in the gap, with no scan at all.

**Fix.** It keeps the part only if its transaction has had another call out since the last time (`noteSwap` in `holder/span.go`). That let [other swaps go on for ever](a-lockall-of-three-requests-swapped-its-parts-for-ever.md), so it now also keeps the part from the fourth swap on.

**Cost.** None.

**Test.** `TestALockAllThatWaitsForOneHolderOfAGapAfterAnotherHoldsNothing` in `lab/sim/world/replacement_test.go`.
