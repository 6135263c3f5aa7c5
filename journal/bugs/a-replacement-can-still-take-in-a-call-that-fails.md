# A replacement that has no room otherwise takes in the keys of a call that then fails

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run review of the code.

**How it showed.** It is what remains of [a failed call's key in another call's range](a-failed-calls-key-stays-in-another-calls-range.md), and a model-run review of that fix found it. One call has been granted, and its caller has not heard so.
Another call of that transaction coarsens in the same table. Then the first fails, and its keys stay inside the range until `Release`. No key is held twice. The case of [a replacement that has waited](a-replacement-that-waited-took-in-a-call-that-failed.md) is fixed.

**Cause.** If the first call's keys fill the limit, the second may have no room unless those are coarsened. Beside 64 or more unsettled calls, [hardly any room](each-call-beyond-a-full-budget-made-a-replacement.md) counts as none.

**Fix.** None keeps every rule. Let the limit be n. A transaction has a coarsened range and n − k shared keys. Call F asks for k exclusive keys outside the range, and is granted them. Before F's caller has heard, call S asks for k more shared keys.
Nobody else wants anything. Both calls fit, in either order, if the range is widened over F's keys. Consider the owner when S comes. It cannot know whether F will return or fail, for its answer may be under way or lost.

1. If it refuses S, that is a false `ErrLimit` (rule 9), whichever way F goes.
2. If it puts S off until it knows, S takes more than the one round trip of rule 2. If F is a part of a `LockAll`, that lasts as long as F waits in another shard, which a `TryLock` may not (rule 4).
3. So it grants S. It must then keep n shared keys exact (rule 9), which leaves two endpoints (the brief's bound). F's keys must stay held, since F may have returned, so those are the ends of the widened range.
   If F then fails, rule 2 wants the old ends back. They can be any keys between the new ones, so to remember them is to retain more than the bound allows.

The bound is one of the four promises, so it comes first. Of the other rules, the one that is given up costs least: a range is wider than it need be, where the others would fail a call or hold it up.

Nor would it help to remember the old ends beside the bound. Let F have two exclusive keys, and S ask for more shared keys between them than the limit allows. If F has returned, S must be granted, with a range over F's keys that absorbs its own (rule 9). If F then fails, S's keys must stay held, and cannot be exact.

One case is fixed: the range is a single one, and takes the place of nothing but F's keys. It then becomes a claim of F's grant, and goes if F fails (`soleGrant` in `locktable/revocable.go`). A later call that relies on it has records of its own, or makes it final. A node of 0.1.0 takes it for final.

**Cost.** Until its owner hears that F has returned, such a range absorbs no other call's keys.

**Test.** `TestAFailedCallLeavesNothingThoughAnotherFitsOnlyInItsRange` in `internal/core/locktable/policy_test.go` shows the bug. `TestAFailedCallWhoseKeysMadeRoomForAnotherLeavesNothing` and `TestTheRangeOfSuchACallStaysIfAnyoneReliesOnIt` there are for the case that is fixed.

**In the third core.** Rule 7.2: a coarsened range covers the keys that other calls have been granted, even if such a call later fails. That now holds for every replacement, also those that used to leave such keys out. `TestAReplacementCoversAGrantedCallThatLaterFails` requires it.
