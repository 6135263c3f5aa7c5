# pgfence took a disabled guard for a guard, so a committed update was lost

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** An operator had left the trigger `rowlock_guard_rows` disabled on one table, as after a backfill. A trigger of that table changed a row of another guarded table without a lock. That committed, and the row's holder overwrote it. By the same cause, the change passed if the disabled guard was the other table's.

**Cause.** [The check for a missing guard](a-triggers-row-hid-that-pgfences-guard-was-missing.md) did not ask whether the trigger fires, and looked only at the statement's own table.

**Fix.** It asks that, of the statement's own table and of each table that the statement reaches, with all that are below them. `Install` enables the guard again.

**Cost.** Two look-ups in the catalog for each statement. Against the version before, a read and a write of one row took 0.94 to 1.06 ms in place of 0.57 to 0.91 ms, of 5,000 rows 124 to 147 ms in place of 87 to 125 ms, and of one row among 300 partitions 22 to 33 ms in place of 16 to 26 ms (three runs each in turn, on busy cores, without fsync). That was before the catalogs had statistics: [see the later figures](pgfences-check-of-its-guards-had-three-faults.md).
A table is now refused as a whole while one that inherits from it lacks the guard, and not only for that one's rows.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a disabled guard.

**Now** a read or a write [checks only the partitions of its own rows](../cheap-fences-in-postgresql.md). What it sets off is still checked against all of them.
