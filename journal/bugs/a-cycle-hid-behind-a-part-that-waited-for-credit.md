# A cycle stands unseen while a part of a `LockAll` waits for credit to be asked for again

Ids: none (found later). State: open.

**How it showed.** In the simulator's seed 7000001076 a client had very little credit at one owner, over a round trip of 0.4 s. A cycle of two stood for 3 s and more, and every probe ended at the same member.

**Cause.** When the part that a call has waited for is granted, its passive parts are withdrawn and asked for again, which waits for credit. A probe that passes through a transaction sends such requests at once. But if nothing else of the transaction is waiting at an owner, it is taken to wait for nobody, and the probe is dropped before that (`relayProbe` and `member` in `holder/probe.go`). The cycle ends when the credit comes, and nobody is aborted.

**Fix.** One was tried: `relayProbe` sent those requests in that case too. It mended the seed and half of the test's cycles. In the others the transaction outranks the probe's origin, so the owner passes no probe to it and counts on its own, which it never starts. A whole fix must let such a transaction start probes, or send its requests when it is told that a part is contested. The latter passes credit for every such call, so it needs the tests of floods, such as `TestPassivePartsDoNotBuryTheOwners`.

**Cost.** None yet.

**Test.** `TestACycleIsSeenThroughAPartThatWaitsForCredit` in `lab/sim/world/route_test.go`.
