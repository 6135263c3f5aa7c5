# The ledger's settlement hid a failed release

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A settling process was cut from the lock nodes for 3 s after `Prepare`. `Settle` returned nil, the process ended, and 3,001 accounts stayed locked.

**Cause.** `pgfence.Run` drops the error of a release after a commit, and no lease ends prepared locks.

**Fix.** After its commit, `Settle` attaches and releases whatever is left under its name, and reports a failure of that. `pgfence.Run` was [mended later](pgfences-run-hid-that-prepared-locks-stayed.md).

**Cost.** One more `Attach` for each settlement.

**Test.** `TestASettlementWhoseReleaseFailsIsNotCalledDone` in `examples/ledger/ledger_test.go`.
