# pgfence failed on an updatable view

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** `Read` through a view of a guarded table failed with `column "tableoid" does not exist`. It had worked with 0.1.0. Nothing was lost.

**Cause.** [The check for a missing guard](a-triggers-row-hid-that-pgfences-guard-was-missing.md) took each row's table from a system column, and a view has none.

**Fix.** The check starts from the name, and follows a view to the table that its column `fence` comes from.

**Cost.** [That of the look-ups](pgfence-took-a-disabled-guard-for-a-guard.md). A view with a trigger `INSTEAD OF` update or delete is refused. 0.1.0 accepted one, but PostgreSQL does not lock its rows before the fence is checked.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a view.
