# The ledger's settlement gave up when its commit failed after `Prepare`

Ids: none (found later). State: fixed. No release had it.

**Found by** `TestTheBooksBalanceThroughKillsAndPauses`, once in CI.

**How it showed.** A database was paused during the settlement's commit, and recovery rolled that back. The settling process then exited with `ErrAborted`.

**Cause.** Since ffd817e6, `Run` does not repeat a function that has prepared its transaction. The example still relied on that.

**Fix.** `Settle` repeats itself then. That is safe, since work with one name commits at most once.

**Cost.** None.

**Test.** `TestAPreparedSettlementThatRecoveryRolledBackIsDoneAgain` in `examples/ledger`.
