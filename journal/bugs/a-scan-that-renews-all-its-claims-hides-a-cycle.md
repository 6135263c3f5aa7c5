# A scan that keeps renewing all its claims in the way hides a cycle

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** A tester of the running system found it. A settlement locked 10,001 more keys, then locked and unlocked a row of that table which others wanted, and so on. A transaction that was 20 ms from the nodes waited for one of its keys, and it waited for that one elsewhere. The cycle stood for as long as the scan went on, against rule 12. At 5 ms it was broken in 0.2 s.
[A cursor](a-cursor-hid-a-cycle-through-a-range.md) does the same if others wait for its rows by key. By reading, so it does if the call on the cycle waits for a replacement, or over 64 calls wait for ranges there.

**Cause.** Lapses are counted for a transaction, and not for an edge. A stamp has the least count among the claims in the way. If each of those gives way to a newer one after a lapse that concerned somebody else, the stamp changes though the edge stood. A confirmation fails if that happens during it, and it takes as long as the slowest member's round trips.

**Fix.** Only the cursor whose rows nobody wants by key has been mended. The rest has not been attempted. A range cannot simply take over the count of the one that it absorbs: an edge that had lapsed could come back at its new flank with the old stamp, and a victim be chosen for no cycle. What is left to try is to keep a count for each edge while a confirmation is under way.

**Cost.** None.

**Test.** `TestAnEdgeKeepsItsStampWhileASettlementWidensItsRangeAndScansTheSameTable` and `TestAnEdgeKeepsItsStampWhileACursorMovesOverRowsThatOthersWant` in `internal/core/locktable/queue_test.go`.
