# A killed Attach lengthened the grace of another victim of its client

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** After a new epoch at the same owner, a paused client's victim was given 1.25 s in place of 0.8 s.

**Cause.** To keep a branch that was killed during an `Attach`, its owner dated the last word of its client in the future. The new epoch gave that date to all the client's branches.

**Fix.** It lengthens that branch's lease instead.

**Test.** `TestAVictimKeepsItsLocksNoLongerForAKilledAttachOfItsClient` in `lab/sim/world`.
