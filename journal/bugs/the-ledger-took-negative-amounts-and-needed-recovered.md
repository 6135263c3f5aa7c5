# The example ledger took negative amounts, and panicked without Recovered

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** A transfer of a negative amount overdrew its payee. `Books` without the function `Recovered` panicked when it finished an earlier settlement.

**Cause.** Only the payer's funds were checked, and `Recovered` was always called.

**Fix.** `Transfer` and `Pay` refuse a negative amount, and `Recovered` may be nil.

**Cost.** None.

**Test.** `TestANegativeAmountCannotOverdrawThePayee` and `TestASettlementWhoseReleaseFailsIsNotCalledDone` in `examples/ledger/ledger_test.go`.
