# While the coordinators' disks stall, a shard's 101st move aborts its holders

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** a tester of the running system.

**How it showed.** Two coordinators of three could not write, and two owners were drained in turn. At the 101st move the shard's holders were aborted, and it did not serve until the disks did.

**Cause.** No epoch is opened that is more than 100 above one that a majority has saved. A move does not ask first, so the receiver waits with the shard frozen until its clients' leases run out.

**Fix.** Both sides make sure during the offer that they may open the next epoch, and the move is off if that takes more than 0.5 s. The sender must too, since it opens that epoch if the move fails. `TestNothingThatAMajorityHasNotSavedIsReliedOn` used to pass the limit by planned moves, and now does so by failovers.

**Cost.** At the limit a drain fails, and a node that is stopped still aborts its transactions. The question to the coordinators, once in 50 epochs, now comes before the freeze.

**Test.** `TestAShardIsNotMovedToAnEpochThatCannotBeOpened` in `internal/node/move_test.go`.

**Still open.** SIGTERM at the limit aborts the node's transactions, and its shard does not serve until the disks do. A new owner needs a new epoch, and one beyond the limit could be used again after a full stop, so that fences would fall. A larger margin only moves the limit: a start after a full stop must skip every epoch that may have been used, so only finitely many can be used between two saves. A standby needs a new epoch too.
A move could keep its epoch and count on, but requests, leases and routes all tell owners apart by it, and that has not been tried. What remains is for the node not to stop, which would leave it to be killed, with the same result. `TestAStopAtTheLastEpochThatCanBeOpenedAbortsNobody` in `internal/node/move_test.go` shows it.
