# pgfence's `Install` failed beside the last release's

Ids: none (found later). State: fixed.

**Found by** a tester of the running system.

**How it showed.** While a process of 0.1.0 kept calling `Install`, about one in a hundred of this release's failed with `tuple concurrently updated`. A tester of the running system found it.

**Cause.** Both replaced `rowlock_fence` and `rowlock_all`, and 0.1.0 does not take the advisory lock.

**Fix.** They are the same in both releases, so this one makes them only if they are missing. The very first `Install` of a database can still collide with one of 0.1.0, as two of 0.1.0 always can.

**Cost.** A change to either function needs a new name.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene about the functions that the last release is replacing.
