# A planned move aborts a far client that has no connection to the next owner

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** Idle holders had only the present owner as a seed. A drain aborted all of them at round trips of 400 ms or more under the default lease, and at 150 ms under a lease of 0.5 s. That breaks P79, with no fault.

**Cause.** Nothing renews a client's lease on a shard from its freeze until the next owner has been heard. The client learns of that node only afterwards, and a new connection takes longer than the lease has left.

**Fix.** One was tried, and has been undone. A client said in `HELLO` how long it had taken to connect. Before each move, the owner named the receiver to those that took 50 ms or more, and they dialled it. If any of them had a transaction there, the freeze waited for twice that time, and at most 3 s.
That saved clients at up to 600 ms, but [the waits made stops fail, and near clients were then aborted too](waiting-for-far-clients-made-stops-fail.md), which is worse.
It also left out a client that first used the shard between the warning and the freeze, one whose route had grown long since it connected, and [the longest routes](a-move-aborts-a-client-on-the-longest-routes.md).

It is left to try to warn once for a whole drain and to wait once, before any move takes its turn, and only for clients whose lease is too short for their measured round trips. The owner could hold back the first calls of far clients from then on.

**Cost.** None. Field 304 of `Hello` and of `Reply` is reserved. No release has used it.

**Test.** `TestAPlannedMoveAbortsNoFarClientThatHasNoConnectionToTheNextOwner` and `TestNorOneThatFirstUsesTheShardJustBeforeItMoves` in `lab/sim/world/route_test.go`. The client of `TestNorOneOnTheLongestRouteThatIsServed` has no connection beforehand, so it does not show that case apart from the first. `TestNorOneThatHasConnectedToTheNextOwnerBeforehand` does.
