# pgfence did not guard a table's partitions, so a committed update was lost

Ids: a16. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A script added 1,000 to a row by the name of its partition, without a fence, while a holder had stamped that row.
The holder's write then passed, and overwrote the committed update. `TRUNCATE` was not refused at all.

**Cause.** `Install` made one trigger for each statement. PostgreSQL fires those only for the table that the statement names.

**Fix.** `Install` also makes a trigger for each row, which every partition inherits, whenever it is made. It walks down to all partitions and to tables that inherit,
and gives each the trigger for statements, which now refuses `TRUNCATE` too.

PostgreSQL has no inherited trigger for `TRUNCATE`. So a partition that is added later can be truncated by its own name until `Install` is called again.
That loses no update unseen: a holder's write to a row that has gone is refused. A table that is made to inherit later needs `Install` again for all of its guard.

**Cost.** One comparison for each row that is changed. A table that was installed by 0.1.0 needs `Install` again.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scenes about partitions, inheritance and truncation.
