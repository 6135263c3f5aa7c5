# A scan that keeps renewing all its claims in the way hides a cycle

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system found it. A settlement locked 10,001 more keys, then locked and unlocked a row of that table which others wanted, and so on. A transaction that was 20 ms from the nodes waited for one of its keys, and it waited for that one elsewhere. The cycle stood for as long as the scan went on, against rule 12. At 5 ms it was broken in 0.2 s.
[A cursor](a-cursor-hid-a-cycle-through-a-range.md) does the same if others wait for its rows by key. By reading, so it does if the call on the cycle waits for a replacement, or over 64 calls wait for ranges there.

**Cause.** Lapses are counted for a transaction, and not for an edge. A stamp has the least count among the claims in the way. If each of those gives way to a newer one after a lapse that concerned somebody else, the stamp changes though the edge stood. A confirmation fails if that happens during it, and it takes as long as the slowest member's round trips.

**Fix.** A waiting call now remembers two of its edges that have been read, and up to 16 that are suspected of being on a cycle, each with the stamp that it showed, and shows that stamp for as long as the edge is known to have stood (`locktable/sighting.go`). Whenever a holder lets go of something, the calls that want it and remember that holder look at their edges again in the same step. That mends all the cases above. At first there were only two places, and each edge that was checked took another's. A second model-run check showed that three cycles through one call then made one another's checks fail. Now only the last of the 16 changes hands, so very many such cycles end 15 at a time, which can take over 2 s in all.

It is still open where one step has no time for that look: over 4,096 calls wait for the rows that are given back, or those that remember the holder have that many keys between them. The edges to that holder are then forgotten, which is safe, and have the stamps that they had before this fix. The look cannot be put off to a later slice, since the holder could be back in the way by then, and a victim be chosen for no cycle. It would take a list, for each holder, of just the edges that are suspected of being on a cycle.

**Cost.** 24 bytes in each waiting call and 16 for each edge that it remembers, and an entry in a map for each holder to which an edge is remembered. Those entries are not charged to lock memory. An `Unlock` or a rollback by a holder whose edges are remembered looks at up to 4,096 waiting calls or their keys.

**Test.** `TestAnEdgeKeepsItsStampWhileASettlementWidensItsRangeAndScansTheSameTable`, `TestAnEdgeKeepsItsStampWhileACursorMovesOverRowsThatOthersWant` and `TestAnEdgeOnASuspectedCycleKeepsItsStampAmongManyCursors` with `TestSoDoesOneThoughAllTheirEdgesAreSuspected` in `internal/core/locktable/queue_test.go`, where `TestAnEdgeThatIsRememberedHasAnotherStampAfterEachLapse` guards the fix itself. `TestAnEdgeKeepsItsStampThoughThousandsWantEachRowOfACursor` shows what is open.

**In the third core.** A check [pins the pair of a wait and a holder](../searchers.md), whichever keys join them, so there are no stamps to lose. `TestAScanThatRenewsItsKeysHidesNoCycle` in `internal/core/deadlock` shows it, and `TestACursorWhoseRowsThousandsWantHidesNoCycle` in `lab/sim/world` has the case that was open.
