# A standby with no room discards its copy of prepared locks

Ids: none (found later). State: open.

**Found by** a model-run reading of the code.

**How it showed.** In a test, a mirrored call was granted while the standby's lock memory was full. The shard then had no standby, so its owner's failure would have lost its prepared locks.

**Cause.** A copy that cannot replay an entry is discarded whole, as rule 26.8 says. Nothing shows that rule 27.1 must give way for that.

**Attempts.** The copy was made to wait for room, and so to look silent until it was replaced. But the releases that would make room are queued behind that entry. Where no other node had room, calls never ended: over a dozen of 8,000 seeds failed, against two before.
What is left to try is that the copy sheds only its unprepared branches, and says so.

**Test.** `TestAStandbyWithNoRoomKeepsItsCopyOfPreparedLocks` in `internal/core/owner`.
