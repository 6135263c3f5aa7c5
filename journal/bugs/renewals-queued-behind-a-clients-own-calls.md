# A client's renewals queued behind its own calls, and all its transactions lost their locks

Ids: c1, s4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A client made tens of thousands of parts or calls at once, at an owner that was short of CPU. An idle transaction of the same client was aborted because its lease ran out. This is why `TestAHugeLockAllCostsNobodyElseALock` failed now and then.

**Cause.** A renewal stood in the same queue as every other request, and nothing bounded that queue. Credit holds back only new work. Withdrawals and a holder's further calls never waited, and each took along all that its branch had waiting for credit.

**Fix.** A window under the credit bounds all that an owner has yet to read on a link, by count and by bytes of keys. What does not fit waits in the client, where each transaction's requests keep their order, and renewals pass it. A request that must leave now takes along only the earlier requests of its branch.

**Cost.** A link carries at most its credit and 1,024 requests more in each round trip, where a request counts once more for each 128 bytes of keys and for each release or check that shares its frame. That caps a distant client's bursts. A request that waits is copied once. The protocol is unchanged.

**Test.** `TestManyCallsAtOnceCostTheirClientNoLease` and `TestWideCallsCostTheirClientNoLease` in `lab/sim/world/window_test.go`.
