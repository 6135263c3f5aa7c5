# A `LockAll` that waited for a settlement held keys outside every range

Ids: k3. State: fixed, but for one case that is open.

**How it showed.** One `LockAll` read a row of a table and updated 10,001 others, which overlapped a settlement's range. While it waited it kept the row that it had read, and a bystander waited for that row for as long as the settlement ran. That breaks rules 2 and 10.

**Cause.** `keptWithLead` in `holder/span.go` kept every granted part in the table of the waiting part whenever that needed a replacement. It is meant for two requests that pass the budget only together: each is granted at once when the other is given back, so the call would swap them without end. The simulator's check of long waits took all such parts for final.

**Fix.** The call now gives its other parts back, as in any long wait. Only when a second waiting part has needed a replacement does it keep one, and then only until somebody waits for it. So it swaps once for each bystander, and no call that waits is held up for more than a few round trips. If that waiter is on a cycle with the call, swapping hides the cycle and never ends, as one seed showed in a first version of this fix. So once an owner has insisted on a part, the call keeps it, and the cycle gets a victim. The simulator's check now excuses these parts only in a call that has swapped.

What is open: while two requests that pass the budget only together wait for a range, one of them is held. A `TryLock` of its keys fails, and `LockAvailable` skips them. If the call has been on a cycle as well, others wait for them too. The cure is for the owner to plan a call's requests for one table together, so that it can await the range with nothing granted. That changes the protocol and the snapshot, and was not reached. For the same reason such a part can still be on a cycle during a short wait, which rule 2 allows ("unless a call coarsens"), and `firm` in the simulator and `possiblyHeldDuring` in `lab/check` still allow that.

**Cost.** A part that was given back is sent again, once when the wait ends and, where two pass the budget only together, once for each bystander.

**Test.** `TestALockAllThatWaitsForARangeBlocksNothingOutsideIt` and `TestALockAllThatWaitsForARangeFailsNoTryLockOutsideIt` in `lab/sim/world/replacement_test.go`. `TestNorDoesOneWhoseRequestsPassTheBudgetOnlyTogether` shows the open case.
