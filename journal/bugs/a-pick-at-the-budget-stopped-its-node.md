# A LockAvailable at the budget stopped its node

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A transaction at its budget asked for 1,500 rows inside a weaker range of its own. It had no answer after 20 s, and bystanders lost their leases.

**Cause.** To learn whether it had a candidate already, the pick planned a whole replacement for each.

**Fix.** `Store.PlanExact` stops where a replacement would be needed. The search for how many candidates fit made the same mistake, and uses it too.

**Cost.** None.

**Test.** `TestAPickAtTheBudgetPlansNoReplacementForEachCandidate` in `internal/core/locktable`.
