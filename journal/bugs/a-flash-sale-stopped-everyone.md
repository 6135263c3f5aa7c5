# A flash sale stopped the whole ledger

Ids: none (found later). State: fixed.

**How it showed.** Thousands of buyers reached a few accounts within a second, with a short lock timeout and immediate retries. Payments that shared no row with them stalled for seconds, and that outlasted the sale.

**Cause.** The attempts filled the owner, so hand-overs slowed down, and so the timeouts went on.

**Fix.** [The owner tells such callers to pause](../flash-sales.md), and a wait that will time out costs less.

**Cost.** `Run` and `Release` return up to 2 s late during such a sale (rule 16.4).

**Test.** `TestAFlashSaleSparesOtherOrders` in `lab/sim/world/sale_test.go`.
