# `rowlock up --budget N` on a used folder reset the default exact limit

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A limit that had been set before was gone after the next `up`.

**Cause.** With a budget and no limit, `up` always set the limit to 0, so that it could not be below the new budget.

**Fix.** It does so only if the limit is below the new budget.

**Cost.** None.

**Test.** `TestUpWithABudgetKeepsTheExactLimitThatWasSet` in `cmd/rowlock/up_test.go`.
