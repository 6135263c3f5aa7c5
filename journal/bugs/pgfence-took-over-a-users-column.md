# pgfence took over a user's column named fence

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** `Install` accepted a table whose column `fence` held the user's own data, or one with such a table below it. Each write sets that column.

**Cause.** It took any column of that name for one that it had added.

**Fix.** In a table without a guard of any release, it refuses a column `fence` that is not a `bigint`, or has a value other than 0, unless its comment is `pgfence`. It gives that comment to the columns that it adds.
To refuse every such column would break schemas that declare it for pgfence. So a `bigint` with no data is still taken.

**Cost.** The first `Install` reads such a column once. A copy of a guarded table, or a table of an earlier release that has lost all its triggers, needs the comment. The error says so.

**Test.** `TestInstallTakesNoColumnOfTheUsersForFences` in `pgfence`.
