# A far client's call waited for credit in each of its rounds

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 7234 at 300797dc and seed 502001080 at 3eb076d7.

**How it showed.** With a window of one or two requests and a round trip of 0.3 to 0.45 s, a cycle stood for over 2 s.

**Cause.** A holder's request left without credit only after a second. A call of several parts tries first and waits afterwards, and each of those requests stood in line for a little less.

**Fix.** After 0.1 s a holder's few requests leave without credit, as long as the link is overdrawn by less than eight calls. That is the bound which its waits have at an overloaded owner.
Over a round trip of about 0.5 s the rounds alone [can still take too long](seeds-that-still-fail.md).

**Cost.** A renewal can wait behind one more frame.

**Test.** `TestACycleEndsInTimeThoughItsCallWaitsForCreditInEachRound` in `lab/sim/world`.
