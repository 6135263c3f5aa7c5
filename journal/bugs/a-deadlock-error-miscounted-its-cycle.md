# A deadlock's error said that its cycle had two transactions, and listed three

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In the simulator's seed 7000207539, with no fault. The victim was right and the cycle was real, but `Length` disagreed with `Cycle`.

**Cause.** `Length` was the number of edges that the search had crossed, and `Cycle` is what the confirmation met on its way back. By reading, those differ when a search has reached one member in two ways.

**Fix.** If the listed waits close a cycle, `Length` is their number. Of a cycle too long to list it is still the search's count, and never less than what is listed.

**Cost.** None.

**Test.** `TestAnErrorCountsTheMembersThatItLists` in `internal/core/deadlock/error_test.go`.
