# Install's check of the column fence failed under row security, and missed new children

Ids: none (found later). State: fixed.

**Found by** a model-run test of 35068fe6 on real processes.

**How it showed.** Under a forced policy that reads a setting, the first `Install` of a table with a declared column `fence` failed with 42704. And a user's value there was still overwritten if a policy hid its row, or if its table was put below a guarded one.

**Cause.** [The check](pgfence-took-over-a-users-column.md) was a `SELECT`, which runs the policies. It also stopped at the first table with a guard.

**Fix.** Where row security applies, it adds a constraint and undoes that, since a constraint sees every row. It also looks at an unguarded child that declares the column itself, below a table with a guard for rows. The first two releases had no such guard, so their children are not suspected.

**Cost.** That constraint keeps readers out for one scan, at the first `Install`. A table that is attached as a partition gets the guard from PostgreSQL, and is not checked.
The column of an upgraded table gets no comment, since that would lock a table whose guard is whole. So a copy of it needs one, as the error says.

**Test.** Five scenes of `TestInstallTakesNoColumnOfTheUsersForFences` in `pgfence`. Three failed without the fix.
