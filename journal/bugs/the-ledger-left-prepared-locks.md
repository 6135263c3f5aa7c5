# The ledger left the prepared locks of a settlement that had committed

Ids: none (found later). State: fixed. No release had it.

**Found by** `TestTheBooksBalanceThroughKillsAndPauses`, which hung in 5 of 11 runs on two cores.

**How it showed.** After the settling process had been killed and had started again, transfers waited for good for its settlement.

**Cause.** `Settle` attached and recovered within `twophase.Do`, which drops any error of work that has committed. Recovery fails if another process gets there first. `Settle` then returned nil, and had not released.

**Fix.** It finishes the earlier attempt before the work begins, and repeats that until it succeeds.

**Cost.** One more `Attach` for each settlement.

**Test.** `TestACommittedSettlementIsNotCalledDoneWhileItsLocksStay` in `examples/ledger/ledger_test.go`.
