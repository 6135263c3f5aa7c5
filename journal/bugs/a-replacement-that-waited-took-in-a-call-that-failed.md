# A replacement that had waited took in the keys of a call that then failed

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A model-run review of [an earlier fix](a-failed-calls-key-stays-in-another-calls-range.md) found it. One call waits for a replacement. Another call of that transaction is granted a far key, and its caller does not hear so.
The replacement is granted, the other call fails, and the range reaches to its key until `Release`. That breaks rules 2 and 7. No key is held twice.

**Cause.** A client says which calls have returned with its next request, so at the end of a wait the owner does not know. It took every revocable grant to have returned, since rule 7 wants a replacement to cover what was gained meanwhile.

**Fix.** The owner asks (`WHICH_KEPT`), when nothing else is in the way of a replacement that would take in such a grant. The call keeps its place until the answer, and is then planned as at a first look (`locktable/question.go`).
It covers every call that had returned when its wait ended, and leaves out those that may yet fail. If the answer takes over 0.1 s, the call reserves nothing meanwhile. After three times [it waits longer before it does that](after-three-late-answers-a-replacement-held-others-up.md). Those behind it wait for no holder, and would otherwise never yield.
The question is not in a snapshot: the next owner asks again, as an owner does when the call comes on a new connection.

To leave those grants out without asking was tried before, and missed calls that had returned. A second round trip for the *other* call was considered. It would slow every concurrent call near a budget, and that call must still return at once when its context ends.

`lab/check` now lets a replacement that waited leave out a call that returned after that wait had ended, and no other plain call. It takes that wait to have lasted at least until the release of a key that was certainly in the way, whatever the owner says. The simulator lets a call wait for such an answer only while a fault separates the two.

**Cost.** One more round trip for a replacement that has waited beside a concurrent call in its table. `Grant.Waited` does not include it. While its client is paused or cut off, the replacement is not granted, and others may take its gaps. That is [an open bug](a-replacement-whose-way-is-clear-waits-for-its-client.md).
There is one new reply and one new field. A client of 0.1.0 has no revocable grants and is never asked, and an owner of 0.1.0 never asks.

**Test.** `TestAReplacementThatHasWaitedLeavesOutACallThatFails` and `TestSuchAReplacementHoldsNobodyUpWhileItsClientDoesNotAnswer` in `lab/sim/world/withdraw_test.go`.
`TestAFailedCallLeavesNothingInAReplacementThatHasWaited`, `TestAReplacementThatHasWaitedCoversJustTheCallsThatItsClientNames` and `TestAReplacementWhoseAnswersAreLateStandsAsideAtOnceOnlyThreeTimes` in `internal/core/locktable/policy_test.go`.
