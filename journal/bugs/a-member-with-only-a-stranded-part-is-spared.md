# The weakest member was spared if it had nothing but a stranded part, though it had made several calls

Ids: none (found later). State: fixed.

**Found by** a model-run review of the checkers, which excused it.

**How it showed.** A client with a lease of 30 s was cut off from one owner, where a cancelled `LockAll` had left a part. Its transaction then waited at an owner that heard it, for one with a higher priority, which asked for that part and was made the victim. Rule 14 says so, but P42 has no such exception. The weaker could be told, and had made two calls, so P41 did not protect it.

**Cause.** As for [a cycle of nothing but such parts](a-cycle-of-stranded-parts-has-no-victim.md): no owner knows whether a transaction without a key has made one call or several, so `strandedRoles` spares them all.

**Fix.** The word that mended that bug mends this one for a transaction of several calls. One of a single call is still spared, as rule 2 demands, and its cycle should [have no victim at all](a-part-of-a-silent-clients-waiting-call-makes-a-victim.md).

**Cost.** None beyond that fix's.

**Test.** `TestTheWeakerIsTheVictimThoughItHasOnlyAStrandedPart` in `lab/sim/world/longlease_test.go`. The simulator's `isWeakestAt` now spares only a member of one call.
