# --max-queue evicted waiting calls after a break or a move

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Eight calls waited under `--max-queue 8`, and newcomers were being refused. After a drain, a reset or a failover, up to all eight got `ErrLimit`.

**Cause.** A repeated call was judged like a new one, and newcomers had filled the queue meanwhile.

**Fix.** Only calls that began earlier count.
The count of those outside a jammed table has no order by age, and is unchanged. The same may happen there, but has not been shown.

**Cost.** After such a fault a queue can be longer than its limit, until the repeated calls have been served.

**Test.** `TestMaxQueueCountsNoCallThatBeganLater` in `internal/core/locktable`.
