# A client whose round trip rose past 0.3 s was locked out of that node

Ids: c13, k11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A route turned slow and stayed so. The node answered everything and renewed the lease, but new transactions were never sent, and `Validate` failed with "does not answer". Over 0.6 s a new client hung too.

**Cause.** A silent link counted as alive again only after a reply younger than 0.3 s plus the time that connecting had taken. That time was measured once, and capped at 0.3 s. Since replies kept coming, the link was not dialled again either.

**Fix.** The client measures the round trip, with no cap, from a request that left after late replies had begun to come. Any quicker answer lowers the figure again. If five answers in a row to one request come too late to be believed on a link that is known to be slow, the call fails with `ErrUnavailable`, which gives the round trip and says to lengthen the leases.

**Cost.** While a route is slow, a dead connection is noticed later by one round trip. An owner that stays late for two round trips is taken for a distant one, and is then sent calls as its credit allows. The simulator's random runs allow an `ErrUnavailable` only after faults of about a second in all, during the call or in the lease before it; while a failover still waits for a lease of the node that it replaced, they count from the start of the transaction. Those from seed 7,000,000,000 on draw a route that stays slow, which soon excuses none, and the tests below allow no such error.

**Test.** `TestAClientIsStillServedOnceItsRouteHasBecomeSlow`, `TestEveryRoundTripThatTheLeasesAllowIsServed` and `TestACallFailsIfNoLeaseCoversItsRoundTrip` in `lab/sim/world/route_test.go`. `TestADeadConnectionIsNoticedAsSoonAsEverOnceTheRouteIsFastAgain` guards the fix itself.
