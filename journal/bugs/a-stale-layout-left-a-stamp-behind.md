# An increment left its stamp in the wrong partition, on a connection that had known a plain table

Ids: none (found later). State: fixed.

**Found by** a model-run reading, and then reproduced.

**How it showed.** A connection incremented a plain table. The name then came to mean a partitioned table, as it can by a new `search_path` or a new table. The connection's next increment moved a row to another partition, and a concurrent increment of that row was refused as `Stale`.
The stamp that stayed behind also had the highest fence of the row's increments, so by the code a stale writer could have been accepted.

**Cause.** pgfence moved stamps only if the layout, which each connection looks up once, said that the table had partitions. Nothing noticed that this was out of date.

**Fix.** Every increment returns its rows' tables, and moves their stamps if any is not the table that it named. No function in the database has changed.

**Cost.** An increment of a plain table returns one more column, and compares it. That was not measured.

**Test.** "their stamp follows a row though its connection has looked up a table without partitions" of `TestIncrements` in `pgfence`.
