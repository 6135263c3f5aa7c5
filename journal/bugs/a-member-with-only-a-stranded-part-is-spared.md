# The weakest member is spared if it has nothing but a stranded part

Ids: none (found later). State: open.

**Found by** a reader of the checkers, which excused it.

**How it showed.** A client with a lease of 30 s was cut off from one owner, where a cancelled `LockAll` had left a part. Its transaction then waited at an owner that heard it, for one with a higher priority, which asked for that part and was made the victim. Rule 14 says so, but P42 has no such exception. The weaker could be told, and had made two calls, so P41 did not protect it.

**Cause.** As for [a cycle of nothing but such parts](a-cycle-of-stranded-parts-has-no-victim.md): no owner knows whether a transaction without a key has made one call or several, so `strandedRoles` spares them all.

**Fix.** None was tried. The word that would mend that bug would mend this one for a transaction of several calls. For one of a single call, the cycle should [have no victim at all](a-part-of-a-silent-clients-waiting-call-makes-a-victim.md).

**Cost.** None.

**Test.** `TestTheWeakerIsTheVictimThoughItHasOnlyAStrandedPart` in `lab/sim/world/longlease_test.go`. `TestSoItIsIfItWasGrantedAKeyWhileItWaited` passes, and shows where the bug ends. The excuse is in the simulator's `isWeakestAt`.
