# A `LockAll` that waited for a settlement held keys outside every range

Ids: k3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** One `LockAll` read a row of a table and updated 10,001 others, which overlapped a settlement's range. While it waited it kept the row that it had read, and a bystander waited for that row for as long as the settlement ran. That breaks rules 2 and 10.

**Cause.** `keptWithLead` in `holder/span.go` kept every granted part in the table of the waiting part whenever that needed a replacement. It is meant for two requests that pass the budget only together: each is granted at once when the other is given back, so the call would swap them without end. The simulator's check of long waits took all such parts for final.

**Fix.** The call gives its other parts back, as in any long wait, and each withdrawal names the part that waits. The owner then lets that part go on waiting for the replacement which the call needed, although by itself it would now fit (`locktable/together.go`). So nothing is held, and nothing is swapped. When the way is clear the part is granted just its own keys, and the part that passes the budget again makes the replacement. The owner forgets this joint need in a move. That costs one swap, so the snapshot is as it was. It also used to forget it on any change after which the call might need less. A stream of such changes [hid a cycle](a-scan-beside-a-waiting-lockall-hid-a-cycle.md), and [made the call hold a part](a-scan-makes-a-waiting-lockall-hold-a-part.md).

An owner of 0.1.0 does not heed the name, and a newer one says that it does. With the old one the client does what the first version of this fix did. When a second waiting part has needed a replacement it keeps one, until somebody waits for it. If that waiter is on a cycle with the call, swapping would hide the cycle, so the part is kept and the cycle gets a victim. `TryLock` finds such a part taken.

The simulator's check of long waits no longer excuses any of these parts. During a short wait one can still be on a cycle, which rule 2 allows ("unless a call coarsens"), and so do `firm` in the simulator and `possiblyHeldDuring` in `lab/check`.

**Cost.** A part that was given back is sent again when the wait ends. The link has two new fields, `lead` and `heeds_lead`, which 0.1.0 ignores.

**Test.** `TestALockAllThatWaitsForARangeBlocksNothingOutsideIt`, `TestALockAllThatWaitsForARangeFailsNoTryLockOutsideIt`, `TestNorDoesOneWhoseRequestsPassTheBudgetOnlyTogether` and `TestNorDoesItInAnyModesOrAfterAMoveOrABreak` in `lab/sim/world/replacement_test.go`.
