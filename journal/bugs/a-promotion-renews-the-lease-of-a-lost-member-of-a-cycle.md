# A promotion renews the lease of a cycle's member that was lost with its owner

Ids: none (found later). State: fixed.

**Found by** [the model-run check from outside](../standbys-checked-from-outside.md), on real processes.

**How it shows.** A zone was split off for 2.1 s just as a ring of five closed. One member was durable, used the public API in that zone, and held a key in a shard that failed over. The ring stood for 2.22 s, until the zone was back, against rules 12.2 and 12.3.

**Cause.** The member's call never left the zone, so nobody outside had its edge. Only its lease could end the cycle, and a promotion begins that anew. At the defaults the two add up to about 2.4 s.

**Why no protocol that keeps rule 26.4 can avoid it.** The survivors get [the same messages](../lost-waits.md#what-no-protocol-can-do) if that member makes no call, and rule 26.4 then gives it a whole lease at the next owner. So the cycle lasts for a failover and a lease, whatever is sent.

That rule was a choice. A standby could count the failover against the lease, but a client's pause of a second could then cost a settlement that meets a failover. To avoid that too, every mirrored client would have to renew its lease at its standbys. Neither was built.

**Fix.** Rule 26.4 gave way. The lease still begins anew, but [the client's silence](../silent-clients.md) runs through the failover, and it loses the locks that could be on a cycle unless it soon reaches the next owner.

**Cost.** It may have only 0.4 s for that. So a pause of under a second that meets a failover can abort a mirrored transaction that others wait for.

**Test.** `TestACycleEndsInTimeThoughAMirroredMemberIsCutOffWithItsOwner` in `lab/sim/world` asks for 2 s, and was marked as failing until this fix.
