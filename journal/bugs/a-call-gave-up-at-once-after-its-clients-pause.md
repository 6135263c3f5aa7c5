# A call gave up on its shard at once after its client's pause

Ids: none (found later). State: fixed.

**Found by** the simulator, once it required that a mirrored transaction waits for a shard.

**How it showed.** Such a call failed with `ErrUnavailable` as its client woke.

**Cause.** A route could still be marked as away when the time of its absence had been cleared. It then counted as away since time zero.

**Fix.** No call gives up on an absence that has no beginning. The next tick gives it one.

**Test.** `TestNoCallGivesUpOnAnAbsenceThatHasNotBeenTimed` in `internal/core/holder`.
