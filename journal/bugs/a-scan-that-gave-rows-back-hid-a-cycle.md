# A transaction that kept giving rows back hid the cycle that it was on

Ids: none (found later). State: fixed, but for one case that is open.

**How it showed.** A transaction locked one row after another and gave each back, by `Unlock` or `RollbackTo`, while another of its calls was on a cycle of two. With no fault, the cycle stood for as long as the scan went on.

**Cause.** A cycle is confirmed by seeing each edge twice under the same stamp. Whatever a holder let go of in a shard changed the stamps of all edges to it there, so no confirmation got through.

**Fix.** An unlock or a rollback changes the stamps only if some call waits for what it frees.

What is open: if others do wait for the rows that it gives back, more often than a probe goes round the cycle, the cycle still stands. The cure is a stamp for each pair of a call and a holder, kept within lock memory and within a slice's work on a row with thousands of waiters. That was not reached.

**Cost.** In a table that has waiters, one look-up for each key that is given back.

**Test.** `TestACycleThroughAScanThatGivesRowsBackEndsInTime`, and for the open case `TestSoDoesOneThroughAScanWhoseRowsOthersWaitFor`, in `lab/sim/world/unlock_test.go`. `TestAnEdgeToAKeyThatWasGivenBackAndTakenAgainHasAnotherStamp` in `internal/core/locktable/queue_test.go` guards the fix itself.
