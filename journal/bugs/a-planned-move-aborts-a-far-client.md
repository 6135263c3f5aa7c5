# A planned move aborts a far client that has no connection to the next owner

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Idle holders had only the present owner as a seed. A drain aborted all of them at round trips of 400 ms or more under the default lease, and at 150 ms under a lease of 0.5 s. That breaks P79, with no fault.

**Cause.** Nothing renews a client's lease on a shard from its freeze until the next owner has been heard. The client learns of that node only afterwards, and a new connection takes longer than the lease has left.

**A fix that failed.** A client said in `HELLO` how long it had taken to connect. Before each move, the owner named the receiver to those that took 50 ms or more, and they dialled it. If any of them had a transaction there, the freeze waited for twice that time, and at most 3 s.
That saved clients at up to 600 ms, but [the waits made stops fail, and near clients were then aborted too](waiting-for-far-clients-made-stops-fail.md), which is worse.
It also left out a client that first used the shard between the warning and the freeze, one whose route had grown long since it connected, and [the longest routes](a-move-aborts-a-client-on-the-longest-routes.md).

**Fix.** Nobody waits for a far client. It says with its requests how long its round trips are, and a shard's next owner keeps its locks for at least five of those and 0.4 s. Under the default lease that changes nothing up to 220 ms.
The client must also not give up first. So once it has been told `LEFT` it may stay in doubt for 10 s, which is a change to rule 17.8: see [mirroring](../mirroring.md).
That alone did not pass, because a nearer node tells of the next epoch before `LEFT` arrives, and a `LEFT` for an earlier epoch was ignored.

**Cost.** A far client that dies during a move keeps its locks for up to 4.4 s. Its waits are carried over as under any long lease, so its cycles still end in time.

**Test.** `TestAPlannedMoveAbortsNoFarClientThatHasNoConnectionToTheNextOwner` in `lab/sim/world`.
