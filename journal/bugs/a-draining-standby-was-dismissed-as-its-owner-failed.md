# A draining standby was dismissed just as its owner failed

Ids: none (found later). State: fixed.

**Found by** the model-run check from outside. It drained one node and paused another 0.2 s later.

**How it showed.** One shard started empty although its standby was well. Nine mirrored transactions were aborted, and two prepared ones lost their locks, against rules 26.2 and 27.1. All were told.
A fault in the midst of a rolling restart did the same.

**Cause.** The controller dismissed a draining standby whenever it had nominated no successor. It nominates none for an owner that has fallen silent, and none that is late or has just failed to take a shard.

**Fix.** Such a standby stays until the owner has answered or been replaced, and for as long as a possible successor is only passed over for the moment.

**Cost.** A drain or a stop can take as much longer as a failover, or 3 s after a failed move.

**Test.** `TestADrainingStandbyIsDismissedOnlyIfNoneCanFollowIt` in `internal/cluster/controller/standbys_test.go`.
