# An owner that wakes during its failover prolongs it

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** After 8 of 47 pauses of about 0.78 s, the shards were away for 2.0 s, and a cycle stood for 2.1 s. A longer pause costs 1 s.

**Cause.** The owner wakes after the coordinators' vote, and before they have heard of the new epoch. Being late, it asks for a lease of 1.2 s and gets it. The standby must wait that out.

**Fix.** A coordinator that hears a node which it had found overdue promises it nothing for 0.15 s. By then it knows the new epochs, if there was a verdict. The voters are a majority, so the standby needs no other promise.
[A shorter lease](../an-owners-longest-lease.md) alone would still have added a second to the failover.

**Cost.** An owner that was overdue and is not replaced, as while etcd stalls, serves again 0.2 s later. If etcd takes longer than that over the verdict, the standby waits out one more lease.

**Test.** `TestAnOwnerThatWakesDuringItsFailoverDoesNotProlongIt` in `lab/sim/world`.
