# A backlog of a few calls took seconds to leave

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seeds 83029742 and 83146999 at `c64af51d`, a retry was still in its client 0.8 s and 1.6 s after its shard was back. In the first, a hundred later calls had passed it.

**Cause.** A replay keeps the rhythm in which its calls began, with gaps of up to 50 ms. At a quarter of the speed, that was five calls a second, which relieves no owner.

**Fix.** After the replay's run-up, no gap lasts over 10 ms.

**Test.** `TestAFewCallsLeaveTheirBacklogInHalfASecondAfterALongOutage` in `lab/sim/world`.
