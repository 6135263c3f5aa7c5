# A far client that must still connect misses a promotion

Ids: none (found later). State: open.

**Found by** a model-run check of [renewals at standbys](../renewals-at-standbys.md), on real processes. No release had it.

**How it shows.** A holder waits for a settlement, whose owner is killed.

- At 300 ms from the standby, and just after the settlements' grants, 3 of 8 were aborted, against rule 26.2. Three seconds later none was.
- At 80 ms, with a break of 0.9 s that began near the promotion, 5 of 10 were aborted, against rule 17.2. At 20 ms none was.

**Cause.** A promoted standby waits at most 1 s for an awaited client, and 0.75 s for one that it has never heard. A new connection and its `RESUME` take about four round trips.

**Attempts.** Renewals at standbys were the first, and ended [the other cases](the-rule-for-silent-clients-aborts-too-many.md).
The second gave a client its whole 1.5 s after a promotion, heard or not. All four cases of the test below then passed. But a cycle whose client died at the promotion took 2.21 s in place of 1.75 s, of which the failover is 0.69 s. The 2 s rank higher, so it was not kept. No test had noticed, and `TestACycleEndsInTimeThoughItsClientDiesAtAPromotion` now does.

Until its `RESUME` comes, such a client looks just like one that has died. So at most 0.25 s could be added, and less after a slower failover, where a break of a second at 80 ms needs about 0.3 s.
To hold a grant back until its client has reached the standby was only weighed. It would mend the first case alone, and stall settlements whose clients cannot reach that node.

**Test.** `TestAFarSettlementOutlivesItsOwnerThoughItMustYetConnectToTheStandby` in `lab/sim/world` is marked as expected to fail.
