# pgfence keeps a row for each key that was ever removed

Ids: none (found later). State: open.

**Found by** a model-run review of [the fix that it is the cost of](pgfence-accepts-a-stale-increment-of-a-replaced-row.md).

**How it showed.** `rowlock_removals` grows with every delete and every change of a key, also in tables without increments.

**Cause.** The database cannot tell when no paused holder is left that could still send an increment.

**Attempts.** Removing the row at the commit misses a delete and an insert in two transactions. What is left to try is that an increment names the row that it was meant for, or that old rows are folded into one fence for the table.

**Test.** None yet.
