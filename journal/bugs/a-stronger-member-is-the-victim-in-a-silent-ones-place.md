# A stronger member is the victim in a silent one's place, also under the default lease if shards move

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run review of the checkers, which excused it.

**How it showed.** The weakest member of a cycle had a lease of 30 s, and its client was paused. The other was the victim. Rule 14 says so, but P42 has no such exception. The same happened to a dead client with the default lease whose two shards each moved twice, which rule 14 does not allow either.

**Cause.** A sweep [passes over](a-cycle-stands-for-a-failed-clients-long-lease.md) a member that still has its locks after 1.55 s of silence. A move can [stretch any lease](moves-lengthen-a-cycle-through-a-dead-client.md) beyond that.

**Fix.** Under a longer lease none is possible. Let the weakest member's client be paused for 3 s. For the cycle to end within 2 s (P38), some member must lose its call or its locks by then. If that is another member, P42 is broken. The paused client's call cannot return in that time. If its locks go to the others, it has not learned that it is a victim before they are granted (P44), and its longer lease has not ridden out the pause (P49). Rule 14 gives up P42, which costs a retry and no more.

Under the default lease there were three causes, and they are mended without shortening any lease that a client can have been promised.

- Every move adds 2% for the drift of clocks, so even one ordinary move left a dead client its locks for a few milliseconds after it had turned silent. Now a client with the default lease is not silent if it will be reaped within 1.75 s of when it was heard (`reapedInTime` in `owner/rollcall.go`), which still keeps rule 12. That had room for six moves, and a model-run review of the checkers found that seven in a row still made the stronger member the victim. An owner now passes on what an earlier one has promised without its own 2% (`leaseLeftOf` in `owner/move.go`). One such allowance covers any two clocks, so they need not add up.
- An owner that had never heard from a client allowed it the longest promise of any, 2 s, in a heavy move. A snapshot now says which lease the client has.
- The snapshot of a heavy move allows every client a whole lease from when the shard opens, since the last owner goes on renewing it after the snapshot is made. With the first two fixes, a heavy move 0.1 s after the death spared the stronger member, and one from 0.2 to 1.5 s after it did not. To wait for the reaping then would take the cycle up to 3 s. To stop renewing for a client that is not heard at the freeze would abort one that was only paused for a second. So the last owner now sends a second message once it has stopped vouching (`LastLeases` in `owner/move.go`). It has what an ordinary snapshot would say of each client at that instant, and is safe for the same reason: no later reply covers the shard, and the next owner counts from when it opens it. On real processes, with a drain 0.3, 0.6, 0.9 and 1.2 s after the weaker fell silent, the stronger was the victim all four times before, and now is granted within 1.6 s.

**What is left.** The swap does not wait for that message, since nobody renews the clients' leases meanwhile. It has one way to go against the swap's several round trips. If it is lost or comes after the shard has opened, the next owner goes by the snapshot, as it does beside 0.1.0. That owner cannot tell the dead client from one that came back during the move, was renewed, and has been paused since. The second must keep its locks (rule 17), so only the stronger's abort ends the cycle in time.

**Cost.** One field in a snapshot, which 0.1.0 drops, and one more request between nodes in a heavy move, which 0.1.0 refuses to no harm. After a move, a cycle through a dead client can stand up to 0.2 s longer than before, within its 2 s.

**Test.** `TestTheWeakerIsTheVictimUnderTheDefaultLeaseThoughItsShardsMove` and `TestAnOrdinaryMoveMakesNoClientWithTheDefaultLeaseSilent` in `lab/sim/world/longlease_test.go` show what is fixed, and so do `TestNorDoSevenOrdinaryMovesInARow`, `TestNorDoesAHeavyMoveLongAfterItsDeath` and `TestNorDoesAHeavyMoveAtAnyOtherTime`. `TestAHeavyMoveNeitherShortensNorLengthensALease`, `TestFortyMovesInARowNeitherShortenALeaseNorAddUp`, `TestAPauseOfASecondCostsNoLockInAHeavyMove` and the planted bug `last-leases-too-short` guard the leases. `TestTheWeakerIsTheVictimThoughItsClientIsSilent` and `TestNorDoesAHeavyMoveWhoseLastMessageIsLate` show what is open. The excuses are `wasSilent` and `movedTo` in the simulator, and `mayBeSilent` in `lab/check`. Under the default lease they ask for a heavy move or a node of 0.1.0.

**In the third core.** Rules 14.1 and 15.2: a victim loses its lock on the cycle at a deadline, told or not, so nobody need be passed over. `TestTheWeakerIsTheVictimThoughItsClientIsPaused` and `TestADeadWeakerMemberIsTheVictimWheneverItsShardsMove` pass.
