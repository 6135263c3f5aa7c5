# An amount wrapped a balance in the ledger example

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An overdrawn treasury transferred the largest `int64`, and then had 9.2e18. A transfer to account -1 panicked.

**Cause.** The debit subtracted before it compared, and no server has a negative account.

**Fix.** The debit compares first. Credits and settlements check their sums too, and negative accounts and negative interest are refused.

**Cost.** None.

**Test.** `TestNoAmountWrapsABalanceAndNoAccountIsNegative` in `examples/ledger`.
