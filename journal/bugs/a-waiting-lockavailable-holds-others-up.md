# A `LockAvailable` that waited for a shard held up those who wanted the keys that it had taken elsewhere

Ids: none (found later). State: fixed.

**Found by** the check from outside.

**How it showed.** [The check from outside](../checked-after-the-review.md) led to it. A `LockAvailable` on a sharded table took a key in its first round, and its next round waited for a paused shard.
A rival waited 1.3 s for that key. By rules 2 and 4 a waiting call holds none of its keys.

**Cause.** The grants of earlier rounds were kept until the call returned, and nobody could ask to have them back.

**Fix.** The call gives its rounds back as soon as a shard that it waits for counts as away, which takes a tenth of a second of silence. The request to that shard stays out. When it is answered the call starts over with the keys that it had picked, so it still returns the first free keys in the caller's order. An owner of 0.1.0 cannot take back a round that had only one part, and keeps it.

**Cost.** Such a call makes its rounds again after the wait.

**Test.** `TestALockAvailableThatWaitsForAShardHoldsNobodyUp` and `TestALockAvailableStartsOverWhenItsShardIsBack` in `lab/sim/world/available_test.go`.
