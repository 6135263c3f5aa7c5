# A trigger can change a table that only 0.1.0 has installed

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it shows.** A statement of this release's pgfence sets off a trigger that changes a row of a table which only 0.1.0 has installed. The change commits, and the row's holder can overwrite it, as in 0.1.0. A tester of the running system found it.

**Cause.** That table has only the old guard, which counts no rows and lets everything pass during a statement of pgfence.

**What a fix needs.** `Install` could give the new guard to every table that has the old one, but would need the right to alter them all, and would miss those that 0.1.0 installs later. No fix has been tried. To avoid the bug, call this release's `Install` for every guarded table.

**Test.** `TestATriggerCannotChangeATableThatOnlyTheLastReleaseHasInstalled` in `pgfence/pgfence_test.go`.
