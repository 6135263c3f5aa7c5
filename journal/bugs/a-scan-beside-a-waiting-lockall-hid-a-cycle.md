# A cycle through a waiting `LockAll` stood for as long as another call of its transaction scanned that table

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two requests of a `LockAll` passed the budget only together, and waited for a settlement. The settlement waited for a third transaction, and that for the first. Meanwhile other calls of the first took keys in the other writing mode, took ranges, or rolled back, in the same table. The cycle was still standing after 4 s.

**Cause.** [The joint need](a-waiting-lockall-holds-keys-outside-the-range.md) caused it. The owner forgets that need after each such change, and the two requests then swap places. Each swap ends the wait that a probe has seen, so no cycle was ever confirmed. The client used to stop that by keeping a part, and no longer did so with an owner that heeds the lead.

**Fix.** After two swaps within 2 s, the client treats the owner as one of 0.1.0 until 2 s have passed with no swap: it keeps the granted part, unless somebody waits for it and the transaction is on no cycle (`noteSwap` in `holder/span.go`). To keep the part only once a probe had found a cycle was tried first. A confirmation that fails at the owner never reaches the client, so that left some cycles standing.

**Cost.** For that time [the part is held](a-scan-makes-a-waiting-lockall-hold-a-part.md), as it was throughout before the joint need. Since that was fixed, a scan causes no swaps.

**Test.** `TestACycleThroughSuchRequestsEndsInTimeWhileTheirTransactionScans`, `TestAfterSuchAScanTheWaitingLockAllHoldsNothingAgain` and `TestDuringSuchAScanItHoldsUpNoCallThatWaits` in `lab/sim/world/replacement_test.go`.
