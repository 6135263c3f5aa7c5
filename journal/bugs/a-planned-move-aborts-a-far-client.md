# A planned move aborts a far client that has no connection to the next owner

Ids: none (found later). State: fixed.

**Found by** a tester of the running system.

**How it showed.** Idle holders had only the present owner as a seed. A drain aborted all of them at round trips of 400 ms or more under the default lease, and at 150 ms under a lease of 0.5 s. That broke P79, with no fault.

**Cause.** Nothing renews a client's lease on a shard from its freeze until the next owner has been heard. The client learnt of that node only afterwards, and a new connection took longer than the lease had left.

**Fix.** A client says in `HELLO` how long it took to connect. Before a move, the owner names the receiver to those that took 50 ms or more (`Forewarn`), and they dial it (`dialAhead`). If any of them has a transaction there, the freeze waits for twice that time. [A narrow case](a-move-aborts-a-far-client-that-has-only-just-come.md) remains.

**Cost.** Each move waits for up to 3 s while a far client has a transaction at that owner, so a drain takes longer. The shard is served meanwhile. Far clients that have used the shard make one more connection. The protocol gains `Hello.connect_ns` and `Reply.next_owner`. Release 0.1.0 ignores both, so the fix needs the client and the sender to be newer.

**Test.** `TestAPlannedMoveAbortsNoFarClientThatHasNoConnectionToTheNextOwner` in `lab/sim/world/route_test.go`.
