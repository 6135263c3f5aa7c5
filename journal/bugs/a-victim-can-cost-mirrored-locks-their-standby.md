# A victim could cost mirrored locks their standby

Ids: none (found later). State: fixed.

**Found by** a model-run check of [the rule for silent standbys](../silent-standbys.md).

**How it showed.** An owner with a bad link dropped its standby for a victim, also for `rowlock kill` with nobody waiting. When it then failed, the shard's mirrored transactions were aborted.

**Cause.** The only way to keep a victim from coming back was to void the whole copy.

**Fix.** [The shard's record lists the victim, and a promotion drops it](../ending-through-the-record.md). [Over 64 victims in one silence](many-victims-overflow-the-record.md) can still cost the standby.

**Cost.** A mirrored survivor gets the victim's keys, but its answer now waits for a standby, as that of any mirrored call does (rule 26.7). The drop used to end that wait too.

**Test.** `TestAVictimCostsMirroredLocksNoStandby` in `internal/core/owner`.
