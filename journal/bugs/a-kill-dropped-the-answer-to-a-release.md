# A kill dropped the answer to a Release

Ids: none (found later). State: fixed.

**Found by** the simulator, in seeds 600010619, 610212357, 610212975 and 610222689 at de84848f.

**How it showed.** An `Attach` overtook a `Prepare` while one shard's standby was silent, and an operator then killed the transaction. The first client's `Release` never returned.

**Cause.** Since [an earlier fix](a-failover-undid-a-prepare-that-its-client-had-left.md), the answer to a `RELEASE` that leaves such a branch waits among that branch's debts.
A killed orphan was ended in two ways. Its verdict's timer put the end behind those debts. But the kill also let its session expire, which dropped them all, as if their client had gone.

**Fix.** The second way is deleted.

That answer is the only debt to a session that no longer has the branch. The other places that drop debts were read:

| debts are dropped when | why nobody waits for them |
| --- | --- |
| a session expires or falls silent, or the branch is resumed | That session is closed, and its client repeats its requests. |
| the shard freezes | The client repeats them in the next epoch. |
| an `Attach` takes the branch | The earlier client is told `TAKEN`. While this answer is owed, the `Attach` must ask again. |
| a `RELEASE` leaves the branch | They answer that client's earlier requests, which it has given up. |

**Cost.** None.

**Test.** `TestAReleaseReturnsThoughTheBranchThatItHasLeftIsKilledBehindASilentStandby` in `lab/sim/world`. With the fix, the four seeds pass at de84848f.
