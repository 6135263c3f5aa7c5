# pgfence's increments deadlocked though their ids had one order

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Eight payers that each incremented the rows 1, 2 and 3 in one call met 10 to 14 of PostgreSQL's deadlocks in 10 s.

**Cause.** The statement that locks several rows had no `ORDER BY`, so the plan chose the order.

**Fix.** It locks them in the order of the ids, for reads and writes too.

**Cost.** A sort of the call's rows, which was not timed.

**Test.** `TestIncrements` in `pgfence/increment_test.go`: the scene about the order of ids.
