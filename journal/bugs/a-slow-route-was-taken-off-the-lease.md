# On a slow route, a link that woke from idleness lost a round trip of its lease

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In the simulator's seed 7000008574 a transaction was aborted just after its first grant, with a round trip of 0.7 s and no other fault. The guarantees say that about 0.8 s is served. In seed 7000010866, with a lease shorter than the round trip, the owner ended the client's lease between the two parts of a large call, again and again. That call neither succeeded nor failed.

**Cause.** A client tells the owner for how long it has awaited a reply, and that comes off its lease, so that a deaf client's locks end in time. A link that has been idle awaits its first reply for a whole round trip. The requests that it sent meanwhile got a lease that was too short to last until the next reply.

**Fix.** On a link whose round trip is known to be over 0.3 s, that wait is counted from when a reply could first have come (`unheard` in `holder/renewal.go`). It is still the owner's reply that says how long a lock is trusted, so safety does not depend on this.

The first form of this fix added the round trip to every wait. A client that turned deaf on a busy link then kept a key of which it had never heard for that much longer, and a cycle through it stood for 2.1 to 2.5 s. So the round trip counts from the oldest request that is under way, which on a busy link adds nothing.

**Cost.** If a client on such a route turns deaf while its link is idle, what it is then granted lasts one round trip longer.

**Test.** `TestALinkThatWakesOverASlowRouteKeepsItsLease`, `TestACycleThroughADeafClientEndsInTimeOverASlowRoute` and `TestACallInPartsFailsIfNoLeaseCoversItsRoundTrip` in `lab/sim/world/route_test.go`.
