# A trigger's row hid that pgfence's guard was missing

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Only 0.1.0 had installed a table, whose trigger changed one row of a guarded table for each of its own. The package did not refuse it, and the holder of that row overwrote a committed update. A model-run check of the running system found it.

**Cause.** [The check for a missing guard](the-last-releases-install-weakened-pgfences-guard.md) looked for a count below zero. The uncounted own row and the trigger's row cancelled out.

**Fix.** The package asks PostgreSQL's catalog whether the table and all below it have the guard. [The opposite case](a-trigger-can-change-a-table-that-only-0-1-0-has-installed.md) has its own fix. The first form of this one [missed a disabled guard](pgfence-took-a-disabled-guard-for-a-guard.md) and [broke views](pgfence-failed-on-a-view.md).

**Cost.** See those two.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about a table without this release's guard.
