# A stronger member is the victim in a silent one's place, also under the default lease if shards move

Ids: none (found later). State: open. It is shown impossible under a longer lease, and fixed under the default lease but for heavy moves and long runs of ordinary ones.

**Found by** a reader of the checkers, which excused it.

**How it showed.** The weakest member of a cycle had a lease of 30 s, and its client was paused. The other was the victim. Rule 14 says so, but P42 has no such exception. The same happened to a dead client with the default lease whose two shards each moved twice, which rule 14 does not allow either.

**Cause.** A sweep [passes over](a-cycle-stands-for-a-failed-clients-long-lease.md) a member that still has its locks after 1.55 s of silence. A move can [stretch any lease](moves-lengthen-a-cycle-through-a-dead-client.md) beyond that.

**Fix.** Under a longer lease none is possible. Let the weakest member's client be paused for 3 s. For the cycle to end within 2 s (P38), some member must lose its call or its locks by then. If that is another member, P42 is broken. The paused client's call cannot return in that time. If its locks go to the others, it has not learned that it is a victim before they are granted (P44), and its longer lease has not ridden out the pause (P49). Rule 14 gives up P42, which costs a retry and no more.

Under the default lease there were three causes, and two are mended without shortening any lease that a client can have been promised.

- Every move adds 2% for the drift of clocks, so even one ordinary move left a dead client its locks for a few milliseconds after it had turned silent. Now a client with the default lease is not silent if it will be reaped within 1.75 s of when it was heard (`reapedInTime` in `owner/rollcall.go`), which still keeps rule 12. That has room for six moves. Seven in a row, 20 ms apart, still make the stronger member the victim. A reader of the checkers found that while narrowing their excuse, and no fix has been tried.
- An owner that had never heard from a client allowed it the longest promise of any, 2 s, in a heavy move. A snapshot now says which lease the client has.
- The third is open. A heavy move allows every client a whole lease from when the shard opens, since the last owner goes on renewing it after the snapshot is made. With the two fixes, a heavy move 0.1 s after the death spared the stronger member, and one from 0.2 to 1.5 s after it did not. To wait for the reaping then would take the cycle up to 3 s. To stop renewing for a client that is not heard at the freeze would abort one that was only paused for a second. What is left to try is a second message from the last owner, when it stops vouching, with what it has really promised each client. A mistake there would grant a key twice.

**Cost.** One field in a snapshot, which 0.1.0 drops. After a move, a cycle through a dead client can stand up to 0.2 s longer than before, within its 2 s.

**Test.** `TestTheWeakerIsTheVictimUnderTheDefaultLeaseThoughItsShardsMove` and `TestAnOrdinaryMoveMakesNoClientWithTheDefaultLeaseSilent` in `lab/sim/world/longlease_test.go` show what is fixed. `TestTheWeakerIsTheVictimThoughItsClientIsSilent`, `TestNorDoesAHeavyMoveLongAfterItsDeath` and `TestNorDoSevenOrdinaryMovesInARow` show what is open. The excuses are `wasSilent` and `movedTo` in the simulator, and `mayBeSilent` in `lab/check`. Under the default lease they ask for a heavy move or a node of 0.1.0, so a seed with seven moves in a row can fail.
