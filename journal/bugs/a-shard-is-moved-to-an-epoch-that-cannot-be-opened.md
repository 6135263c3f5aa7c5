# While the coordinators' disks stall, a shard's 101st move aborts its holders

Ids: none (found later). State: fixed as far as it can be. What is left is a limit.

**Found by** a model-run check of the running system.

**How it showed.** Two coordinators of three could not write, and two owners were drained in turn. At the 101st move the shard's holders were aborted, and it did not serve until the disks did.

**Cause.** No epoch is opened that is more than 100 above one that a majority has saved. A move does not ask first, so the receiver waits with the shard frozen until its clients' leases run out.

**Fix.** Both sides make sure during the offer that they may open the next epoch, and the move is off if that takes more than 0.5 s. The sender must too, since it opens that epoch if the move fails. `TestNothingThatAMajorityHasNotSavedIsReliedOn` used to pass the limit by planned moves, and now does so by failovers.

**Cost.** Near the limit a drain fails. The question to the keepers, once in ten epochs, now comes before the freeze.

**Test.** `TestAShardIsNotMovedToAnEpochThatCannotBeOpened` in `internal/node/move_test.go`.

**A stop at the limit** still aborted the node's transactions, because drains and moves for balance could use up the margin. Those can wait, so they now leave the last 20 epochs alone.
Any node can open at least ten of them, for an owner that stops or fails. `TestAStopAfterTheLastDrainThatTheKeepersAllowAbortsNobody` in `internal/node/move_test.go` shows it.

**A stop with no epoch left** gave up after 8 s, and so aborted its holders. The node now goes on serving until the keepers can write, as it does while etcd is away, and logs why.
So no planned move aborts anyone. The cost is that such a stop lasts until the disks are mended or the node is killed, which is a failover. `TestAnOwnerThatStopsWithNoEpochLeftWaitsForTheKeepers` shows it.

**The limit.** If an owner fails once those epochs are used up, and most keepers still cannot write, the shard waits for the disks, and its holders are aborted. Some such number must exist while each owner has an epoch of its own, as the contract says.
After a full stop the disks are all that is known, so they determine the first epoch. Fences rise only if no owner has used that one. So only finitely many owners can follow one another between two saves.
A move that kept its epoch would escape this, though a failover never could. We did not build that, since requests, leases, routes and the oldest live fence all go by the epoch.
