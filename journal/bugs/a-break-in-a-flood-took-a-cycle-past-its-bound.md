# A break during a flood took a cycle of two past 2 s

Ids: d3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** In simulated time, with one break of 0.9 s, the slowest of 600 rings stood for 2.0 to 2.3 s in each of four seeds. It is the shape in which `rowlock-lab chaos flood` failed now and then.

**Cause.** A ring of two takes six or seven hops, each of which waits its turn on an overloaded link, and a break loses all that the probes have done. A sweep needs none of those hops, but a ring of two never called for one.

**Fix.** An owner asks for a sweep when a search comes on an overloaded link. The slowest of those rings now stands for 1.44 s. `rowlock-lab chaos flood` has so far been run with it only on four cores, which leaves two for all the clients and coordinators. There the longest cycle took 1.6 to 2.1 s in four runs, against 2.2 to 2.3 s in three runs without it. All seven runs failed, for calls that were refused or leases that were lost around a break, and on 16 cores [it does not pass every time](breaks-at-a-starved-owner-in-a-flood-cost-leases.md).

**Cost.** An overloaded node with chains of waits is swept more often, within the leader's rests.

**Test.** `TestABreakInAFloodLeavesEveryCycleItsBound` in `lab/sim/world/flood_test.go`.
