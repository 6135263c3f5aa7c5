# pgfence's `Read` fired the table's `UPDATE` triggers

Ids: none (found later). State: fixed.

**Found by** a model-run trial that used the system as a new user would.

**How it showed.** One change of a row wrote two rows of an audit table. So did a read that changed nothing write one, and a change of key a third.

**Cause.** A stamp was an `UPDATE` of the row's column `fence`.

**Fix.** Stamps are [kept in a table of their own](../stamps-apart-from-rows.md), and only a write touches the row.

**Cost.** A read and a write take about a quarter longer, and `Install` must be called again.

**Test.** `TestStamps` in `pgfence/stamp_test.go`: the scene about triggers.
