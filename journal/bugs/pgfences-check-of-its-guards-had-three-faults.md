# pgfence's new check of its guards was slow beside partitions, and two smaller faults

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** All three came from the fixes for [a disabled guard](pgfence-took-a-disabled-guard-for-a-guard.md) and for [a read that waits](pgfences-read-missed-the-commit-that-it-waited-for.md). Once any table had 60 partitions, a read and a write took from 0.1 to 2 s. A function with an empty `search_path` failed if it named a guarded table, though it changed no row. And with an id given twice, `Run` tried a `Delete` again for ever.

**Cause.** PostgreSQL compiled the query of the catalogs at each call, since it expected it to be costly. The guard called a function without its schema. And the new statement of `Read` returned the row once for each id.

**Fix.** That query has one plan, which uses indexes and is not compiled. The guard looks up its own schema. `Read` joins each distinct id once, so it fails at once, as it used to. It first took one row for each id instead, and a second model-run check showed that this hid an id which matches two rows. A third showed that the next form took 6 s for 9,000 ids under a generic plan, so it is now a hashed test and no join.

**Cost.** In one run on busy cores, a read and a write of one row took 1.2 to 4.6 ms in a plain table, where 0.1.0 took 0.6 to 0.8 ms. Among 100 partitions they took 10 ms against 1.5, and among 300, 19 ms against 3.4. A view is still refused if it reads the column `fence` of another table that has no guard.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scenes about a compiled query, a search path, a generic plan, and an id that is given twice.
