# The ledger believed an error that came after its commit

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A backend was cancelled during the home's commit. The debit committed, the credit was rolled back, and `Transfer` returned nil. No release had this bug.

**Cause.** The fix for a starved pool, d4b54fe1, took every error of the home for a refusal, so as not to need another connection.

**Fix.** Only a part that has failed and is still open counts as refused. Otherwise the decision is looked up, as before.

**Cost.** None.

**Test.** `TestAnErrorAfterTheHomesCommitRollsBackNoOtherPart` in `examples/ledger`.
