# A trigger can change a table that only 0.1.0 has installed

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it shows.** A statement of this release's pgfence sets off a trigger that changes a row of a table which only 0.1.0 has installed. The change commits, and the row's holder can overwrite it, as in 0.1.0. A model-run check of the running system found it.

**Cause.** That table has only the old guard, which counts no rows and lets everything pass during a statement of pgfence.

**Fix.** This release no longer opens the old guard for its whole statement. Triggers fire in the order of their names, so one of its own opens the old guard just before that fires, and another shuts it just after. A table that has only the old guard stays shut.

**Cost.** One more trigger for each statement. A cascade into such a table is refused even if it reaches no row, until `Install` has been called for it.

**Test.** The scene about a table that stays shut, in `pgfence/upgrade_test.go`. Since releases no longer run side by side, the old guard is never opened, and `Install` drops it.
