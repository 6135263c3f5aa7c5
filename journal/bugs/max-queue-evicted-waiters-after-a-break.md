# --max-queue evicted waiting calls after a break or a move

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Eight calls waited under `--max-queue 8`, and newcomers were being refused. After a drain, a reset or a failover, up to all eight got `ErrLimit`.

**Cause.** A repeated call was judged like a new one, and newcomers had filled the queue meanwhile.

**Fix.** Against a call that began before its session resumed, only earlier calls count.
The first version did that for every call. A second check then had 208 calls wait under a limit of 8, since they had first waited elsewhere.
The count of those outside a jammed table has no order by age, and is unchanged. The same may happen there, but has not been shown.

**Cost.** After such a fault [a queue can be longer than its limit](max-queue-counts-the-wrong-calls.md), until the repeated calls have been served.

**Test.** `TestMaxQueueCountsLaterCallsOnlyAgainstACallThatIsNoRepeat` in `internal/core/locktable`.
