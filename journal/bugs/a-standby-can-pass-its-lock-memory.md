# A standby can pass its lock memory for prepared locks

Ids: none (found later). State: open.

**Found by** the model that wrote [the fix for a full standby](a-standby-with-no-room-discards-prepared-locks.md), whose cost it is.

**How it showed.** In a test, a standby's memory filled to 96% just before a prepared transaction locked 2,000 more keys. It then used 268,370 bytes of 262,144.

**Cause.** The owner goes by the room that the standby last reported, less the encoded size of what it has sent since. The standby must take what has been granted.
Its reserve covers 4% of its lock memory, which is 82 MiB by default. Its next answer stops further calls.

**Attempts.** [A standby that waited for room](../full-standbys.md) kept the bound, and left calls hanging for ever. Two more were built, and each passes the test below.

| attempt | why it was not kept |
| --- | --- |
| The owner grants no more unacknowledged bytes than the standby's reserve of 4%. | A standby of 256 KiB that was all but empty had a call for 300 keys refused. Nor is it a bound, since all shards and links share that reserve. |
| A copy with prepared locks sets a quarter of the free room aside, and the owner grants no more than that. | Each such shard takes its quarter, so eight would leave a tenth for the node's own locks. With one, a standby that should stop at 85% reached 87%. Larger calls are refused though they fit. |

Both trade this bug for a false `ErrLimit`, which is worse. What is left to try is that each such call waits while its owner reserves room at the standby. That needs a new kind of wait in the lock table, and a round trip.

**Test.** `TestAStandbyStaysWithinItsLockMemoryThoughThatHasJustFilled` in `internal/core/owner`.
