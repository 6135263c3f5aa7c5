# A `LockAvailable` that waits for a shard holds up those who want the keys that it has taken elsewhere

Ids: none (found later). State: open.

**How it showed.** [The check from outside](../checked-after-the-review.md) led to it. A `LockAvailable` on a sharded table took a key in its first round, and its next round waited for a paused shard.
A rival waited 1.3 s for that key. By rules 2 and 4 a waiting call holds none of its keys.

**Cause.** The grants of earlier rounds are kept until the call returns, and nobody can ask to have them back.

**Fix.** Not reached. The call could give its rounds back once its shard counts as away, and begin again when that is back.

**Cost.** None.

**Test.** `TestALockAvailableThatWaitsForAShardHoldsNobodyUp` in `lab/sim/world/available_test.go`.
