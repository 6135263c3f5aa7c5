# A victim's LockAll returns before its parts are free

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A `LockAll` failed with `ErrDeadlock`. At a round trip of 20 ms, a rival's `TryLock` that began afterwards still met its part in another table, nine times in ten. That broke P8, with no fault.

**Cause.** `abort` handed the calls back at once, and left their withdrawals to the background.

**Fix.** See `holder/lingering.go`. The transaction still ends at once, but a call of several parts is handed back when its owners have confirmed the withdrawals. It does not wait for a shard that is away, or for an answer that is overdue by a round trip and 0.1 s. It never waits for over 0.41 s, half of the victim's time to undo its work. By then a withdrawal has arrived over any route that is served, which is up to 0.8 s there and back.

**Cost.** Such a call reports the deadlock one round trip later, and its caller has that much less time to undo its work. `Done` closes as early as before.

**Test.** `TestAVictimsLockAllLeavesNothingWhenItReturns` in `lab/sim/world/grant_test.go`.
