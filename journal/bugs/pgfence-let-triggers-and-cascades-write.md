# pgfence let triggers and cascades write without a fence, so a committed update was lost

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system guarded two tables, and had a trigger on one keep a total in the other. A held the total's lock and had read 0.
B changed a line through pgfence, and the trigger added 100 to the total without a lock. A's write of 1 then passed. `ON DELETE CASCADE` and `SET NULL` did the same.

**Cause.** One setting opened the guard of all tables, for everything that happened during a statement of pgfence.

**Fix.** The guard counts each row that is changed while it is open, and the statement takes off each row that it returns. If any is left, the transaction fails.
That also covers functions in a `SET` clause or among the columns of a read, whatever kind of statement they run. `TRUNCATE` is refused there too.

To compare the table's name or `pg_trigger_depth()` would miss a function that writes to the same table. And to refuse a nested statement as such would refuse every
delete from a table that has a cascade, even after its children had gone.

**Cost.** A read and a write of 5,000 rows took 84 to 103 ms in place of 41 to 47 ms, and of one row 0.23 to 0.25 ms in place of 0.18 to 0.21 ms (three runs each in turn, on busy cores, without fsync).
A schema whose triggers or cascades change guarded rows is now refused, even if its transaction has locked them: it must change them through pgfence first, or in a `BEFORE` trigger of the row itself.
`Install` must be called again before this release's package is used. A program that still has the package of 0.1.0 works as it did, with the bug, and [its `Install` does no harm](the-last-releases-install-weakened-pgfences-guard.md).

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scenes about triggers, functions and cascades.
