# The last release's `Install` weakened pgfence's guard on all tables

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A process of 0.1.0 called `Install` for some other table, as one does that restarts during an upgrade. After that [a trigger could again write without a fence](pgfence-let-triggers-and-cascades-write.md), and a committed update was lost. A model-run check of the running system found it.

**Cause.** Both releases replaced the function `rowlock_guard`, which all tables shared, and a trigger of that name. The old function counts no rows, and a count below zero passed.

**Fix.** The function and the triggers have names that 0.1.0 does not know. A count below zero, which means that the table lacks the guard, is refused too.

**Cost.** A table that both releases have installed has one more trigger for each statement. The package refuses rows of a table that this release has not installed, and of a table that has come to inherit from it since.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about the last release's `Install`.

**Since then.** Releases no longer run side by side, so this fix and its test are gone. `Install` migrates such a table, which `pgfence/upgrade_test.go` checks.
