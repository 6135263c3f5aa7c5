# Keys that were folded beside an open call did not weigh

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 3720 at `d28f0427`, a transaction with 19 keys weighed 16. That could make it a victim in place of a lighter one.

**Cause.** A large call forgets its keys as they come, and left out of its weight those that were held already. That included another call's part, which then went back.

**Fix.** A key that only an open call covers is counted.

**Cost.** If both calls succeed it counts twice, as it would if the range had come first (rule 14.3). One that the open call has in a weaker mode [was still left out](a-folded-key-that-a-failed-call-had-did-not-weigh.md).

**Test.** `TestKeysThatWereFoldedBesideAnOpenCallStillWeigh` in `lab/sim/world`.
