# A stronger member is the victim in a silent one's place, also under the default lease if shards move

Ids: none (found later). State: open, and shown impossible under a longer lease.

**Found by** a reader of the checkers, which excused it.

**How it showed.** The weakest member of a cycle had a lease of 30 s, and its client was paused. The other was the victim. Rule 14 says so, but P42 has no such exception. The same happened to a dead client with the default lease whose two shards each moved twice, which rule 14 does not allow either.

**Cause.** A sweep [passes over](a-cycle-stands-for-a-failed-clients-long-lease.md) a member that still has its locks after 1.55 s of silence. A move can [stretch any lease](moves-lengthen-a-cycle-through-a-dead-client.md) beyond that.

**Fix.** Under a longer lease none is possible. Let the weakest member's client be paused for 3 s. For the cycle to end within 2 s (P38), some member must lose its call or its locks by then. If that is another member, P42 is broken. The paused client's call cannot return in that time. If its locks go to the others, it has not learned that it is a victim before they are granted (P44), and its longer lease has not ridden out the pause (P49). Rule 14 gives up P42, which costs a retry and no more.

Under the default lease a fix is possible, and none was tried. The next owner would have to know that it may reap the client on time, although that client could have been promised more while the shard was frozen. A mistake there would grant a key twice.

**Cost.** None.

**Test.** `TestTheWeakerIsTheVictimThoughItsClientIsSilent` and `TestTheWeakerIsTheVictimUnderTheDefaultLeaseThoughItsShardsMove` in `lab/sim/world/longlease_test.go`. The excuses are `wasSilent` and `movedTo` in the simulator, and `mayBeSilent` in `lab/check`.
