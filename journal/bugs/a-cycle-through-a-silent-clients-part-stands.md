# A cycle through a part of a silent client's LockAll stands for its long lease

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A client with a lease of 30 s died during a `LockAll`. One part had been granted, and the other waited for a second transaction, which then asked for the granted part. Neither call ended within 2 s. The review found it.

**Cause.** An edge to a part is soft: a live client gives the part back, and the cycle needs no victim. A silent one cannot. Nor may the owner take the part, since the call may have returned for all that it knows. The simulator allowed this wait (`awaitsSilentPart`). The same happened if the call had returned, and the word that its part was kept had been lost.

**Fix.** A sweep takes an edge to a silent client's part for hard, and aborts a member as rule 12 says. Such an edge is stamped with the id of the part (`EdgeToPart`), and counts only if the client is still silent when it is checked. Until then the cycle is left for the client to end. A transaction that makes just one call is still never the victim: an edge to a live client's part stays soft, a silent member is passed over, and so is a member that is heard where it waits, unless it holds a key for good (`strandedRoles`). A first version left that last cycle to the client, and the simulator found a client that kept its place. The simulator's excuse is gone. It and the checker of real processes now accept a victim of such a cycle, and only if that client can have been silent. The simulator asks that of the owner of the part. The checker cannot see what an owner heard, so it asks for the client's death, or for faults near the wait that last over a second in all, with 0.3 s for each to wear off. It never accepts a victim through its own part if that has made just one call.

Two kinds of such cycles still stand: [one of nothing but stranded parts](a-cycle-of-stranded-parts-has-no-victim.md), and [one whose LockAll has given back its other part](a-cycle-through-a-part-that-was-given-back-is-not-seen.md).

To take the part back instead would need no victim. But it would rest mutual exclusion on one owner's word to another that the call has not returned, and would not help when it has.

**Cost.** Such a cycle [costs a transaction a retry](a-part-of-a-silent-clients-waiting-call-makes-a-victim.md), and that [may be the stronger](a-member-with-only-a-stranded-part-is-spared.md). The sweep's messages have three more fields, and a request has one, which only a retry sets. A sweep that 0.1.0 leads leaves the cycle standing as before. So can an owner of 0.1.0 under a new leader: with one such owner and clients of 0.1.0, 5 of 34 cycles stood.

**Test.** `TestACycleThroughASilentClientsPartEndsInTime` and `TestACycleThroughAPartThatIsKeptUnheardEndsInTime` in `lab/sim/world/longlease_test.go`. The first had to be mended: its client had no link to the second owner yet, so the part that was to wait never left, and there was no cycle. It now checks that the part waits, and its first form is a test of [the bug that is open](a-cycle-through-a-part-that-was-given-back-is-not-seen.md). The three tests after those show that rule 2 still holds, and that the cycle ends all the same. `TestAStrandedPartDoesNotSpareAMemberThatHoldsAKeyElsewhere` shows that a member with a key has its true rank.
