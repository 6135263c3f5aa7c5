# pgfence's Install failed when several processes called it at once

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system called `Install` from four connections at once, and 155 of 240 calls failed with "tuple concurrently updated".

**Cause.** `create or replace function` takes no lock that would make a second one wait.

**Fix.** `Install` first takes an advisory lock, which lasts until its transaction ends.

**Cost.** Calls of `Install` in one database take turns, also for different tables.

**Test.** `TestFences` in `pgfence/pgfence_test.go`: the scene "several can install at once".
