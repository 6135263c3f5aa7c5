# Beside a concurrent call, a grant showed fewer than 16 ranges although its transaction held more

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was suspected from reading, and a test confirmed it. A transaction has more than 16 ranges in a table. A concurrent call's range absorbs some of the lowest, or is among them and fails.
`Grant.Ranges` then had fewer than 16, or none, which says that there are no more.

**Cause.** The owner cut its list to 16, and the client then left out what [revocable grants](a-failed-call-keeps-its-keys.md) had made uncertain.

**Fix.** Beside other calls' ranges, an owner lists the lowest 32 of those and the lowest 32 of the rest, and the client cuts the list after it has chosen. If a concurrent range has absorbed too many even of those, the client asks again, which also tells the owner to absorb them.
So no range is missing whose call had returned when this one began. One of a concurrent call can be, as if that had come afterwards, if more than 32 such calls are out.

That first fix missed a case. After a burst of 520 calls had returned, the next grant showed one range of 21. The owner keeps a burst's ranges in slices, and had listed those that it had yet to come to among the ones that may be out.
It now lists them with the rest, and the client asks again if too many of them absorb each other.

**Cost.** A longer answer beside concurrent calls for ranges, and rarely more round trips.

**Test.** `TestAGrantBesideOtherCallsStillShowsTheLowestRanges` and `TestAGrantShowsTheRangesOfABurstThatHasReturned` in `lab/sim/world/withdraw_test.go`.
