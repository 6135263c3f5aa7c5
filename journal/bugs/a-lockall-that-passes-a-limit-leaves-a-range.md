# A LockAll that passes a limit can leave a range

Ids: none (found later). State: fixed, at a cost to rules 4.5 and 10.1.

**Found by** a model-run check of the running system.

**How it showed.** A `LockAll` asked for 10,001 exclusive keys in one table and 20,000 shared ones in another. It failed with `ErrLimit`, and the first table's range stayed. Rule 2 allows that range (P8), but rule 9 says that such a call changes nothing (P28).

**Cause.** The parts are asked for at once, and a replacement is final as soon as its owner grants it. The other owner's refusal comes too late.

**Fix.** None landed in the second core. The first two below were worked through on paper, and the third was coded.

1. Ask the parts that may coarsen last. The client does not know the budgets, and two parts may both coarsen while one fails for memory. Every such call would also take a second round trip, which breaks rule 2.
2. Keep the replaced keys beside a provisional range. A transaction that is at the budget and already has a range would then retain more than the budget plus two endpoints, and that promise comes first.
3. Take a replacement back only if it replaced nothing but the call's own keys, as `soleGrant` does for another call's. That mends the case above, but not one in which an earlier call has locked a single key there. Later parts and calls also rely on a coarsened range being final: the client believes in it at once, and pins end because of it.

For the third, a part's replacement that took the place of no claim was made a claim of that part's provisional grant, in `Shard.grant`. This bug's test then passes, as do the lock table's short tests and 3,000 seeds of the simulator, half of them upheavals. It was not kept, because it makes three new wrong answers that those do not look for. A script in the lock table showed each:

- A part is given back whenever someone contests it, and not only when its call fails. Each time that it is asked for again its keys count once more: 21 keys weighed 42 after one time (rule 14).
- The transaction stays long after the range has gone, though it holds nothing. Others would yield for it (rule 22).
- Keys that a concurrent call locks inside the range are not absorbed when the part is kept: 7 entries where there should be 2 (rule 7).

It also fails `TestAFirstCallYieldsForARangeThatAFailedCallHasLeft` and `TestAFirstCallYieldsForSuchARangeAfterABreak`, which rely on the range that rule 2 lets a failed call leave. Those could all be mended, but the bug would remain for any transaction that has locked one key in that table before.

The first two show that an owner which answers in one round trip must forget keys before it can know the call's fate. A full fix needs the client to keep all its exact keys and send them back, which is a new protocol.

**Cost.** None.

**Test.** `TestALockAllThatPassesALimitLeavesNoRange` in `lab/sim/world/grant_test.go`.

**In the third core.** A part that would coarsen goes last, so a call that is over a limit is refused before it has a range. `TestALockAllThatPassesALimitLeavesNoRange` passes.
Before it coarsens, the call [keeps its room in every table](../admitting-calls-at-a-limit.md), so a concurrent call can no longer use that up: `TestALockAllThatAConcurrentCallTakesOverALimitLeavesNoRange`.

Whether calls fit can also depend on which of them are granted, and in what order: one call's keys may widen a range over another's shared keys.
That case was first ended by a changed rule, 9.8. The room that was kept counted on no such range, so a call that might have fitted was refused, before it had changed anything.
The tests are `TestALockAllThatFittedOnlyByAFailedCallsKeyLeavesNoRange` and `TestALockAllKeepsItsRoomInWhateverOrderOtherCallsAreGranted`. All are in `lab/sim/world`.

**Rule 9.8 has gone,** since it was not among [the approved changes](../the-contract-audited.md). The count now leaves out what lies between writing keys that are there in any order: those of the `LockAll`, of the call that is counted, and of calls below the floor.
`TestASharedKeyThatFitsIsGrantedBesideALockAllThatCoarsens` passes.

**The last false refusals.** The count still relied on no other call's writing keys, on only one writing mode's range, and on nothing that a sharing range would absorb. So a call that fitted only by those got a false `ErrLimit`.
It now leaves out the sharing keys between each call's own exclusive ones, which `TestTwoLockAllsThatCoarsenOverTheirOwnSharedKeysAreBothGranted` needs.
And a count that fails no longer refuses. A call is refused only if the open calls do not fit even when all are granted, and [otherwise waits until they are decided](../undecided-calls.md), as the new rule 9.7 says.
The tests are `TestACallThatMayFitBesideALockAllIsNotRefused` and `TestConcurrentLockAllsAtTheLimitAllEndAndLeaveNoRangeIfRefused`.
The second found one more way to leave a range. Under a budget of 1, the room that a count reported let a later guess admit the other writing mode. It now reports none.
