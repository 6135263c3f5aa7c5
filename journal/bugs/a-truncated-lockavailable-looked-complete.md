# A LockAvailable that a limit had cut short looked complete

Ids: none (found later). State: fixed.

**Found by** a model-run trial of a SQL engine.

**How it showed.** `SELECT ... SKIP LOCKED` returned 10,000 of 29,999 free rows, with no error. One row was locked by another transaction.

**Cause.** At the budget, `LockAvailable` must coarsen to go on. If others are in the gaps it takes only the keys that fit. Its answer was then the same as if the other candidates had been locked. The simulator's oracle excused every skipped key near the budget, so it could not see that.

**Fix.** The owner says that it has left out free keys, and `Grant.Truncated` passes that on. So does a call that has coarsened and then meets a limit in a later round.

**Other options.** `ErrLimit` would have broken workers on a queue, for whom some keys are enough, and could not give back a range that an earlier round had made.

**A wrong guess.** A call that starts over, after its shard was away, first forgot that it was truncated. But it tries again only the keys that it had picked. The stricter oracle found that in one seed of 17,000.

**Tests.** `TestALockAvailableThatStartsOverIsStillTruncated` in `lab/sim/world`, `TestLockAvailableCoarsensOnlyOverFreeGaps` in `clustertest`, a test of the TypeScript library, and the scene `skip locked at the budget` in `lab/traffic`. The oracle now excuses only a grant that says `Truncated`, and fails one that says so with no limit in reach. The Java library has no `LockAvailable`.
