# An owner that wakes during its failover prolongs it

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** After 8 of 47 pauses of about 0.78 s, the shards were away for 2.0 s, and a cycle stood for 2.1 s. A longer pause costs 1 s.

**Cause.** The owner wakes after the coordinators' vote, and before they have heard of the new epoch. Being late, it asks for a lease of 1.2 s and gets it. The standby must wait that out.

**Attempts.** None yet. It would go with the starved owner's longer lease, which [another bug](a-cycle-outlasts-a-slow-failover.md) also needs gone.

**Test.** `TestAnOwnerThatWakesDuringItsFailoverDoesNotProlongIt` in `lab/sim/world`.
