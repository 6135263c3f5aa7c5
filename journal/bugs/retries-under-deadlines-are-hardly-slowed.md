# Retries under deadlines are hardly slowed

Ids: none (found later). State: fixed.

**Found by** a model-run test of [the fix for flash sales](../flash-sales.md).

**How it shows.** 15,000 buyers give each attempt a deadline of 300 ms, and retry at once. Others' p99 was 13 to 197 ms, against 1.4 when calm. In the simulated world, deadlines of 30 ms take it from 3.1 to 27 ms.

**Cause.** Retries are slowed by a late return from the release. `Run` may take only 0.25 s beyond its deadline, and the TypeScript and Java libraries wait only that long for any release after a failure.
`Release` returns at once if its context has ended, and a transaction that repeats its call does not release at all. To hold that call back in the client would hide its edges.

No pause can slow first attempts either. At 12,500 a second those took others' p99 to 76 to 220 ms in eight runs of ten on one machine.

**Fix.** Such calls [wait in a line of their own](../a-line-for-a-rush.md) while their owner is behind, and time out there. That needs no pause. For TypeScript and Java the line is in the node that takes their requests; that was not measured.

**Cost.** A cycle through a call in that line may end by the call's timeout, of at most 1 s, and not by a victim.

**Test.** `TestAFlashSaleUnderShortDeadlinesSparesOtherOrders` and `TestCallsThatAreRepeatedInOneTransactionSpareOtherOrders` in `lab/sim/world/sale_test.go`.
