# The ledger gave up on a settlement that failed after Prepare

Ids: none (found later). State: fixed.

**Found by** `TestTheBooksBalanceThroughKillsAndPauses`, once.

**How it showed.** A database paused while a settlement committed, and recovery rolled that back. The settling process then ended with the error.

**Cause.** The example relied on `Run` to try again, and `Run` had just ceased to do that after `Prepare`.

**Fix.** `Settle` tries again itself. It may, since its databases commit a name only once.

**Cost.** None.

**Test.** `TestASettlementThatRecoveryRollsBackIsDoneAgain` in `examples/ledger/ledger_test.go`.
