# --max-queue counts the wrong calls

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Under `--max-queue 100`, 144 to 613 of 1,000 simultaneous transactions got `ErrLimit`, though each wanted a key of its own. And after a drain, 16 calls waited under a limit of 8.

**Cause.** Calls outside a gate count as a jam, also if the gate has only run out of permits in a burst. And waits that have yet to be repeated do not count against newcomers.

**Fix.** Those outside count only while the gate is jammed. A call that is let in is then judged at its key, like an arrival.
A repeated call takes the place of the last one in a full queue, which fails as it would have without the fault.

**Cost.** A repeat walks through its queue once, which is no longer than the limit.

**Test.** `TestMaxQueueRefusesNoCallOfABurstForFreeKeys`, `TestMaxQueueHoldsForCallsThatHaveWaitedOutsideInABurst` and `TestMaxQueueCountsLaterCallsOnlyAgainstACallThatIsNoRepeat` in `internal/core/locktable`.

A call that is let in [is no longer judged like an arrival](max-queue-refused-the-first-and-missed-a-second-key.md).
