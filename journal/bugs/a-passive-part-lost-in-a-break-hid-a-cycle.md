# A passive part that a break had lost hid a cycle

Ids: d8. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A cycle of two that closed after a short break stood for 3.1 s, at a slow owner where the same client had 30,000 other calls.

**Cause.** After a break, passive parts go again last, on the assumption that the owner has them. A probe let a branch's requests go ahead only if none had ever been sent, so a part that was lost on its way had no edge until its turn came.

**Fix.** A probe lets go ahead whatever its transaction has yet to send again.

**Cost.** After a break, the parts of transactions that block someone and wait can pass the credit.

**Test.** `TestAPassivePartThatABreakLostHidesNoCycle` in `lab/sim/world/reconnect_test.go`.
