# A silent standby beside prepared locks kept a cycle standing

Ids: none (found later). State: fixed.

**Found by** a model-run check of [the fix for a lossy owner](an-owner-with-a-lossy-link-dropped-its-standbys.md), whose cost it was.

**How it showed.** A mirrored victim's keys stayed for as long as its shard's standby was silent and had no successor. Its keys in other shards than that of its verdict waited likewise, even where nothing was prepared.

**Cause.** The copy had to stay for the prepared locks, and could not be told of the victim's end.

**Fix.** [It is told through the shard's record](../ending-through-the-record.md), as it is of any release that somebody waits for. [That list is bounded](many-victims-overflow-the-record.md).
A survivor that is itself mirrored still waits for a standby before it is answered (rule 26.7).

**Cost.** Up to one more write to etcd for each such shard in 0.3 s, of at most 5 KB.

**Test.** `TestAVictimsKeysGoInTimeBesidePreparedLocksAndASilentStandby` and `TestAReleaseThatOthersWaitForPassesASilentStandbyOnlyThroughTheRecord` in `internal/core/owner`. The simulator's oracle has lost its excuse for this case.
