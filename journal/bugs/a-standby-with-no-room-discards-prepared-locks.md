# A standby with no room discarded its copy of prepared locks

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code.

**How it showed.** In a test, a mirrored call was granted while the standby's lock memory was full. The shard then had no standby, so its owner's failure would have lost its prepared locks.
A move to a standby that had no room for the other branches did the same. And `Prepare` was confirmed while a candidate that had no room for it was about to be named.

**Cause.** A copy that could not replay an entry was discarded whole. The simulator's oracle excused every empty promotion in a world with little memory.

**Fix.** [A copy with prepared locks sheds only other branches, and says so](../full-standbys.md). Its owner asks for another standby, and refuses a prepared transaction what the standby has no room for.

**Cost.** A prepared transaction can get `ErrLimit` from an owner that has room. A copy with prepared locks answers after its replay, and not before, which was not timed.
[The standby can pass its lock memory](a-standby-can-pass-its-lock-memory.md) in a race, where it used to discard the copy.

**Test.** `TestAStandbyWithNoRoomKeepsItsCopyOfPreparedLocks`, and the others in `internal/core/owner/copyroom_test.go`. The oracle now excuses no prepared branch.
