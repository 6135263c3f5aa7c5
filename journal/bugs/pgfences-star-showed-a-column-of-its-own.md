# pgfence's `Read` of `*` returned a column of its own

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** With `"*"` as the columns, each row also had `rowlock_n`, so scanning into a struct failed.

**Cause.** The columns were selected from a join with the ids' positions, which gave the order.

**Fix.** They are selected from the table alone, and the order comes from a look-up in a `jsonb` of the positions. An ordered subquery would be shorter, but a window function among the columns sorts it anew.

**Cost.** For 5,000 rows that statement takes 18 ms in place of 11.

**Test.** `TestStamps` in `pgfence/stamp_test.go`: the scenes about a star and about a window.
