# A transaction that kept giving rows back hid the cycle that it was on

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A transaction locked one row after another and gave each back, by `Unlock` or `RollbackTo`, while another of its calls was on a cycle of two. With no fault, the cycle stood for as long as the scan went on.

**Cause.** A cycle is confirmed by seeing each edge twice under the same stamp. Whatever a holder let go of in a shard changed the stamps of all edges to it there, so no confirmation got through.

**Fix.** An unlock or a rollback counts as a lapse only if some call waits for what it frees. That alone left the cycle standing if others did wait for those rows. So each claim now notes how many lapses its transaction had had when it was made, and an edge's stamp is the least such count among the claims in the call's way (`locktable/stamp.go`). A row that has been held all along keeps the stamp still, and nothing is kept for each waiter.

Any lapse still changed the stamp where an older claim could come into the way: if what the waiting call needed had changed while it waited, or if the holder had an unsettled part of a call that spans shards in that shard. [That was fixed later](a-busy-scan-can-still-hide-a-cycle.md).

**Cost.** In a table that has waiters, one look-up for each key that is given back. Four bytes in each claim, and after a lapse the next key begins a new claim. Reading an edge to a holder that has had a lapse looks the call's keys up again.

**Test.** `TestACycleThroughAScanThatGivesRowsBackEndsInTime`, `TestSoDoesOneThroughAScanWhoseRowsOthersWaitFor` and `TestAndOneThroughAScanThatRollsSuchRowsBack`, in `lab/sim/world/unlock_test.go`. `TestAnEdgeToAKeyThatWasGivenBackAndTakenAgainHasAnotherStamp` in `internal/core/locktable/queue_test.go` guards the fix itself.
