# With over some 20,000 blockers on a node, the idle limit ended none of them

Ids: u8. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** After 50 s under a limit of 15 s, none of 30,000 idle holders had been ended.

**Cause.** An owner sends at most 20,000 blocking notices a second, so a round took over a second. A client took any such gap to mean that the transaction had stopped blocking, and began to count again.

**Fix.** The notice says for how long every round has found the transaction blocking someone, and the client counts a gap that this covers.

**Cost.** A new field, `blocking_ns`. With a client or an owner of 0.1.0 the old behaviour stays.

**Test.** `TestTheIdleLimitEndsManyIdleHolders` in `lab/sim/world/idle_test.go`.
