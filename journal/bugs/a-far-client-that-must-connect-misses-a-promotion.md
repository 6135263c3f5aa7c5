# A far client that must still connect misses a promotion

Ids: none (found later). State: open.

**Found by** a model-run check of [renewals at standbys](../renewals-at-standbys.md), on real processes. No release had it.

**How it shows.** A holder waits for a settlement, whose owner is killed.

- At 300 ms from the standby, and just after the settlements' grants, 3 of 8 were aborted, against rule 26.2. Three seconds later none was.
- At 80 ms, with a break of 0.9 s that began near the promotion, 5 of 10 were aborted, against rule 17.2. At 20 ms none was.

**Cause.** A promoted standby waits at most 1 s for an awaited client, and 0.75 s for one that it has never heard. A new connection and its `RESUME` take about four round trips.

**Attempts.** Renewals at standbys were the attempt, and ended [the other cases](the-rule-for-silent-clients-aborts-too-many.md). Two more were only weighed.
To add five round trips to that second would let a far client that dies just then keep a cycle for over 2 s. To hold a grant back until its client has reached the standby would stall settlements whose clients cannot reach that node.

**Test.** `TestAFarSettlementOutlivesItsOwnerThoughItMustYetConnectToTheStandby` in `lab/sim/world` is marked as expected to fail.
