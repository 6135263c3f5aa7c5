# A cycle stood unseen while a part of a `LockAll` waited for credit to be asked for again

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In the simulator's seed 7000001076 a client had very little credit at one owner, over a round trip of 0.4 s. A cycle of two stood for 3 s and more, and every probe ended at the same member.

**Cause.** When the part that a call has waited for is granted, its passive parts are withdrawn and asked for again, which waits for credit. A probe that passes through a transaction sends such requests at once. But if nothing else of the transaction was waiting at an owner, it was taken to wait for nobody, and the probe was dropped before that (`relayProbe` and `member` in `holder/probe.go`). The cycle ended when the credit came.

**Fix.** Such a transaction now counts as waiting (`asksAgainLater`), so it both starts probes and passes them on, and either sends those requests. Only to pass them on was tried first. That left the cycles in which the transaction outranks the probe's origin, since the owner then counts on its own probe.

**Cost.** Those requests pass their link's credit if their transaction blocks someone, as they already did if it also waited elsewhere. The link's window still bounds them.

**Test.** `TestACycleIsSeenThroughAPartThatWaitsForCredit` in `lab/sim/world/route_test.go`.
