# pgfence's `Install` failed beside the last release's

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** While a process of 0.1.0 kept calling `Install`, about one in a hundred of this release's failed with `tuple concurrently updated`. A model-run check of the running system found it.

**Cause.** Both replaced `rowlock_fence` and `rowlock_all`, and 0.1.0 does not take the advisory lock.

**Fix.** They are the same in both releases, so this one makes them only if they are missing. If 0.1.0 makes them meanwhile, in the very first `Install` of a database, this release takes those. The `Install` of 0.1.0 can still fail then, as it can beside another of 0.1.0.

**Cost.** A change to either function needs a new name.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about the functions that the last release is replacing, and the one about the first `Install`.

**Since then.** Releases no longer run side by side, so this fix and its test are gone. `Install` migrates such a table, which `pgfence/upgrade_test.go` checks.
