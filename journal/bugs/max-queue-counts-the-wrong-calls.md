# --max-queue counts the wrong calls

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** Under `--max-queue 100`, 144 to 613 of 1,000 simultaneous transactions got `ErrLimit`, though each wanted a key of its own. And after a drain, 16 calls waited under a limit of 8.

**Cause.** Calls outside a gate count as a jam, also if the gate has only run out of permits in a burst. And waits that have yet to be repeated do not count against newcomers.

**Attempts.** The second is the cost of [no longer evicting those waits](max-queue-evicted-waiters-after-a-break.md). None for the first yet.

**Test.** `TestMaxQueueRefusesNoCallOfABurstForFreeKeys` in `internal/core/locktable`.
