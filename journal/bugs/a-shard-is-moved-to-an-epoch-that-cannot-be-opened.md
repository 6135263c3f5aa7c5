# While the coordinators' disks stall, a shard's 101st move aborts its holders

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** Two coordinators of three could not write, and two owners were drained in turn. At the 101st move the shard's holders were aborted, and it did not serve until the disks did.

**Cause.** No epoch is opened that is more than 100 above one that a majority has saved. A move does not ask first, so the receiver waits with the shard frozen until its clients' leases run out.

**Fix.** Not tried. Both sides could call `raiseLimit` during the offer, as `renewEpoch` does. `TestNothingThatAMajorityHasNotSavedIsReliedOn` reaches the limit by just such moves, and would need another way.

**Test.** `TestAShardIsNotMovedToAnEpochThatCannotBeOpened` in `internal/node/move_test.go`.
