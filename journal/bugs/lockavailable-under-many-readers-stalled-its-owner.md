# One `LockAvailable` under thousands of readers' ranges stalled its owner

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 5,000 readers held `LockTable` in the mode `Shared`. One `LockAvailable` with 1,500 candidates then had no answer in 8 s. The owner's lease lapsed, and transactions in its other tables were aborted. No fault was needed.

**Cause.** For each candidate the lock table visited every range over it, in one step, to work out where a waiting call may reserve. This call never waits. `MakeWay` did the same.

**Fix.** A search that only asks whether a key is free stops at the first lock or range in its way. A second model-run check found the twin: for a caller with over 64 keys in the table, the search for its own locks passed all those ranges too. One search for all the candidates ended that, but a third model-run check showed that it then met every reader of candidates that it did not need. So each search now takes as many candidates as all before it.

A call that does wait still visits each such range once, [which is open](each-call-visits-every-readers-range-over-it.md). And a candidate that is taken is still compared with every awaited range that it passes.

**Cost.** None.

**Test.** `TestLargeLockAvailableUnderManyReadersRanges` and `TestLargeLockAvailableLooksAtNoMoreCandidatesThanItNeeds` in `lab/sim/world/large_test.go`, which `TestNoStepIsAsLargeAsItsInput` runs.
