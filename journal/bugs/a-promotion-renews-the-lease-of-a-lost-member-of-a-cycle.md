# A promotion renews the lease of a cycle's member that was lost with its owner

Ids: none (found later). State: open.

**Found by** [the model-run check from outside](../standbys-checked-from-outside.md), on real processes.

**How it shows.** A zone was split off for 2.1 s just as a ring of five closed. One member was durable, used the public API in that zone, and held a key in a shard that failed over. The ring stood for 2.22 s, until the zone was back, against rules 12.2 and 12.3.

**Cause.** The member's call never left the zone, so nobody outside had its edge. Only its lease could end the cycle, and a promotion begins that anew. At the defaults the two add up to about 2.4 s.

**What a fix needs.** The standby could count the failover against the lease of a client that has not resumed. But then a client's pause of a second, which must lose nothing, could cost a settlement that meets a failover. That has not been tried.

**Test.** `TestACycleEndsInTimeThoughAMirroredMemberIsCutOffWithItsOwner` in `lab/sim/world`.

**Why it stays open.** [No protocol can see a call of which no survivor knows](../lost-waits.md#what-no-protocol-can-do). To say that such a call is no wait would change the promise of 2 s, and that change has not been agreed. `TestAMirroredMemberThatIsCutOffWithItsOwnerGoesWithItsLease` checks that the lease does end it.
