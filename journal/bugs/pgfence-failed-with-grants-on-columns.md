# pgfence failed for a role with grants on columns

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** A role that could select and update only some columns was denied the table.

**Cause.** The statements select `tableoid` and `fence`, and update `fence`. A grant on the user's own columns covers neither.

**Fix.** `Install` grants those to each role that may update any column. A table without partitions no longer needs `tableoid`.

**Cost.** A grant that is made after `Install`, and leaves those columns out, needs another `Install`. The error says so.

**Test.** `TestRolesAndSchemas` in `pgfence/roles_test.go`: the two scenes about grants on columns.
