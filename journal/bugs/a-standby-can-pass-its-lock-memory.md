# A standby can pass its lock memory for prepared locks

Ids: none (found later). State: open.

**Found by** the model that wrote [the fix for a full standby](a-standby-with-no-room-discards-prepared-locks.md), whose cost it is.

**How it showed.** In a test, a standby's memory filled to 96% just before a prepared transaction locked 2,000 more keys. It then used 268,370 bytes of 262,144.

**Cause.** The owner goes by the room that the standby last reported, less the encoded size of what it has sent since. The standby must take what has been granted.
Its reserve covers 4% of its lock memory, which is 82 MiB by default. Its next answer stops further calls.

**Attempts.** [A standby that waited for room](../full-standbys.md) kept the bound, and left calls hanging for ever. What is left to try is that the owner reserves room at the standby before each such grant.

**Test.** `TestAStandbyStaysWithinItsLockMemoryThoughThatHasJustFilled` in `internal/core/owner`.
