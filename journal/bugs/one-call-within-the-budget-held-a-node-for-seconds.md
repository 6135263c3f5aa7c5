# One call within the budget held a node for seconds, and other clients lost their locks

Ids: t11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Two transactions had read a row, and both went on to update the same batch of 9,900 keys. One also upgraded the row, and waited. The other's call took the node 5 to 9 s, in which a bystander's lease ran out. In a second case, a job with 5,000 small ranges passed its budget while others held 300,000 keys of the table, and its call for one key took 3.4 s.

**Cause.** The search for an obstacle met the waiter once at each key that they shared, and each time looked up all that the waiter needed, to see whether it waited for the caller anyway. In the second case the replacement needed each gap between the ranges as a piece of its own, and each piece read the whole hash table.

**Fix.** The answer for each waiter is kept for one search, and for all the keys of one `LockAvailable`. A replacement that would have over 64 more flanks than ranges needs its whole range instead. The step still grows with the number of reservations that it passes, so many overdue waiters for one large batch make it longer in proportion.

**Cost.** A waiting call takes 8 bytes more.

**Test.** `TestLargeBatchPassesAWaiterForTheSameKeys` in `lab/sim/world/large_test.go`, which `TestNoStepIsAsLargeAsItsInput` runs in a build that counts work, and `TestAReplacementOfManyRangesNeedsFewPieces` in `internal/core/locktable/queue_test.go`.
