# A replacement that has waited, or has no room otherwise, takes in the keys of a call that then fails

Ids: none (found later). State: open.

**How it showed.** It is what remains of [a failed call's key in another call's range](a-failed-calls-key-stays-in-another-calls-range.md), and was found by reading. One call has been granted, and its caller has not heard so.
Another call of that transaction coarsens in the same table. Then the first fails, and its keys stay inside the range until `Release`. No key is held twice.

**Cause.** There are two cases. A replacement that has *waited* takes in revocable grants, since their calls have most likely returned without a word, and rule 7 wants it to cover what was gained meanwhile.
And if the first call's keys fill the limit, the second may have *no room* unless those are coarsened. Beside 64 or more unsettled calls, [hardly any room](each-call-beyond-a-full-budget-made-a-replacement.md) counts as none.

**Fix.** For the first case, leaving those grants out was tried. A replacement could then miss a key whose call had returned while it waited, which `lab/check` rightly takes for a stale one. A prompt word from the client only narrows that race.
What is left to try is a second round trip for a call that is granted beside a waiting replacement, so that it returns only once its owner knows that it will.

For the second case no answer keeps every rule. To keep the keys exact passes the bound for good if the first call succeeds. To refuse the second call is a false `ErrLimit`. To make it wait for the first call's outcome can take as long as another shard's queue,
which `TryLock` may not. And a range cannot shrink once its caller has been shown it. The bound is one of the four promises, so it comes first.

**Cost.** None.

**Test.** `TestAFailedCallLeavesNothingInAReplacementThatHasWaited` and `TestAFailedCallWhoseKeysMadeRoomForAnotherLeavesNothing` in `internal/core/locktable/policy_test.go`.
