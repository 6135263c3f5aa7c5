# A victim can cost mirrored locks their standby

Ids: none (found later). State: open.

**Found by** a model-run check of [the rule for silent standbys](../silent-standbys.md).

**How it showed.** An owner with a bad link drops its standby for a victim, also for `rowlock kill` with nobody waiting. If it then fails, the shard's mirrored transactions are aborted.

**Cause.** Rule 26.9 does not ask whether a cycle is standing.

**Attempts.** That file has two options that are left.

**Test.** `TestASilentStandbyIsDroppedForAVictimOnlyIfNothingIsPrepared` in `internal/core/owner` shows the drop.
