# Two kinds of cycle through prepared transactions stood for over 2 s

Ids: none (found later). State: fixed.

**The weakest could not hear.** If all on a cycle are prepared, the weakest's call fails. While its client was cut off, every searcher chose it again, and the oracle allowed that. Now each verdict that is not heeded counts against that wait, so the others take their turns, 200 ms apart.

**A call waited for an absent shard.** A prepared transaction lists a new branch in all its others before it locks there. If one of those was away, the call sent nothing, not even where its owner was well. It now leaves shadows wherever it has its branch. The simulator found this twice in 116,000 seeds that were rich in faults.

**Cost.** A client that takes over 200 ms to withdraw its wait can make a second member's call fail too. No lock is lost by that.

**Test.** `TestACycleOfPreparedTransactionsEndsInTimeThoughItsWeakestCannotHear` and `TestAPreparedTransactionsCallThatWaitsForAnAbsentShardHidesNoCycle` in `lab/sim/world`.
