# A silent standby beside prepared locks keeps a cycle standing

Ids: none (found later). State: open.

**Found by** a model-run check of [the fix for a lossy owner](an-owner-with-a-lossy-link-dropped-its-standbys.md), whose cost it is.

**How it showed.** A mirrored victim's keys stay for as long as its shard's standby is silent and has no successor. Each candidate that cannot be reached takes 2 s, and the pause between candidates grows to 8 s.
None is nominated if every other node is nearer to the owner, and a `Prepare` that has timed out counts as prepared. A victim's keys in other shards than that of its verdict wait likewise, even where nothing is prepared.

**Cause.** The copy must stay for the prepared locks, and cannot be told of the victim's end.

**Attempts.** [The design](../silent-standbys.md) has what was done where nothing is prepared, and two options that are left.

**Test.** `TestAVictimsKeysGoInTimeBesidePreparedLocksAndASilentStandby` in `internal/core/owner`.
