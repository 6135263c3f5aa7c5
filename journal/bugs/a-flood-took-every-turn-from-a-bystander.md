# Where CPU was short, a flood of the public API got a bystander's connections closed

Ids: none (found later). State: fixed.

**Found by** CI, on a host that took about half of the CPU away.

**How it showed.** `TestNoOffenceHarmsABystander` failed for wide calls and for costly keep-alives, in 5 of 15 model-run repeats of those cases on four such cores.
The bystanders' p99 in gRPC rose to 2 to 4 s, the node closed their connections, and the holder that used gRPC lost its lock.

**Cause.** There were three. A node that logged its turns and its pool four times a second showed them.

1. The bystanders got about a third of the time of the turns, and needed more. Whenever they had no request waiting, the flood took all three turns, each for 10 ms or more.
   The bystanders' requests then handed one turn along, and 85% of its time went on waking the next of them. So they fell behind, and opened over a hundred connections.
2. The caller that paid for a full pool was chosen by its revocable bytes alone. The flood had 20 of the 32 MiB, but had reserved 13 of those. So the bystanders paid, with 11.
3. A call that finds the room for calls full stays revocable. The time for which it waited for the node was held against its connection, so the one that renewed the leases went first.

**Fix.** Once a caller that has had less than its share has waited 10 ms for a turn, those that have had more get only half of the turns each, for a second. [The journal has the options](../turns-for-bystanders.md).
A caller that has lately been refused a call answers for what its calls have reserved too, if it has over an eighth of the pool besides. Any other answers for as much of that as it has waiting for turns. A call that found no room counts like a request that waits for a turn.

**Cost.** A caller whose requests make another's wait that long has as little as a third of the turns, even if the others go unused.
An honest caller that is being refused calls loses connections sooner if another then fills the pool.

**Test.** In `internal/node/callers`, one for each cause: `TestAFloodOfLongTurnsSeldomHoldsUpACallerThatAsksForLittle`, `TestAFloodThatHasMostOfThePoolPaysThoughMuchOfThatIsReserved`
and `TestCallsThatAFloodLeavesNoRoomAreNotHeldAgainstAConnectionThatRenewsLeases`.
`TestAFloodThatQueuesBehindItsReservedCallsPaysThoughNoneWasRefused` was replaced for a while, and its rule dropped. A model-run review ran it again, and eight honest connections were closed. Both are back.
