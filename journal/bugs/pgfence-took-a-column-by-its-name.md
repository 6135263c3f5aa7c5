# pgfence took a user's column by its name, in an empty table or a partition

Ids: none (found later). State: fixed.

**Found by** a model-run check of b8a2a260 on real processes.

**How it showed.** `Install` took a `bigint` column `fence` in any table that was still empty, and in any table that had been attached as a partition of a guarded one. A write then replaced the user's 250 with a fence.

**Cause.** [The earlier check](pgfence-took-over-a-users-column.md) went by the values, and by a guard. But a user fills a table later, and PostgreSQL gives the guard to whatever is attached.

**Fix.** The column has a mark, which is its default. `Install` and each write refuse a table without it. The guards of earlier releases vouch for their tables once, at the upgrade. The other marks lost by argument:

| mark | why not |
| --- | --- |
| a comment | A new partition does not get it, so it would be unusable until the next `Install`. Tools replace comments, and `pg_dump --no-comments` drops them. It stays as the user's way to give a column to pgfence. |
| a `CHECK` constraint | PostgreSQL itself would refuse the `ATTACH`, but also that of a table which was prepared correctly for an earlier release. Each write would evaluate it. |
| a domain | The type of a column cannot be changed under a view, so tables with views could not be upgraded. |
| another name | Views, grants and queries name the column. |

**Cost.** A schema that declares the column itself needs the comment before its first `Install`. The upgrade locks each table once.
So does a table that is attached as a partition. At first one with `default 0` and nothing but 0 was taken, since that is how a partition was prepared for earlier releases.
A second model-run check showed that a user's own column can look just so: its zeros were overwritten, and so was a 250 that came later. A `CHECK` could keep such later values out, but would not save the zeros.
A column that an earlier release has wrongly taken stays pgfence's.

**Tests.** `TestInstallTakesNoColumnOfTheUsersForFences`, `TestAPartitionKeepsAColumnOfItsOwn` and `TestColumnsOfEveryReleaseAreMarkedAndOutliveADump` in `pgfence/column_test.go`. Scenes of each failed before.
