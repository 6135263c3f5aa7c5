# A part of a silent client's call makes a victim, though that call still waits

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run review of the checkers, which excused it.

**How it showed.** A client with a lease of 30 s was paused during a `LockAll`. One part had been set aside, and the other waited for a second transaction, which then asked for the first part and was aborted. A waiting call holds none of its keys (P7), so that victim waited for no holder, and P40 has no exception for it. P41 is kept: a transaction that has made just one call is never the victim.

**Cause.** This is the price of [ending such a cycle in time](a-cycle-through-a-silent-clients-part-stands.md). Only the client gives a part back, and its owner cannot know that the call has not returned.

**Fix.** One was built and left out, because it broke rule 12. Rules 2 and 12 do not conflict in principle, since a part that has not been granted proves that its call has not returned. The attempt also covered [a part that never left](a-cycle-through-a-part-that-was-given-back-is-not-seen.md).

1. Under a longer lease, each part names the shards of all parts of its call. An owner remembers which parts it has granted to a record that has asked for nothing else.
2. A sweep gathers such records of silent clients, if someone waits for them. It counts only those to whom every promise had run out by then. Otherwise the other part could still be granted, and the client would return the call on a part that is about to be taken.
3. In a new step it asks the owners of the other shards whether a part is missing there.
4. If so, in another new step the first owner ends the connection and the whole record, as reaping does, unless it has heard the client since. So a wrong answer would abort a transaction, and grant no key twice.

Both bugs' tests passed as they stand, and 8,000 seeds of eight families showed nothing new. This is what failed.

- **Cycles stood for over 2 s.** A node that had no part in the cycle was paused, at each of 167 instants round the time when the client turns silent. The longest cycle then stood for 2.77 s, where it stands for 1.98 s without the change. With the new steps sent only to the owners concerned it was 2.37 s. A gathering that began before the promises ran out is of no use for step 2, and each step can wait 0.4 s for a node. A retry is the lesser harm.
- **A longer lease no longer rode out a slow route.** A promise can reach 2 s (`wire.MaxTrust`), which is all the time that rule 12 has, so step 2 needs a limit of 1.5 s. With that, an idle transaction with a long lease was aborted over round trips of 1.7 s, and `TestEveryCallGivesUpADoubtThatOutlastsTheLease` failed.
- **A move of either shard brought the victim back,** since a snapshot did not carry what step 1 remembers. That could be added, but not beside 0.1.0.

The attempt did not charge lock memory for the lists of shards, which grow with the square of a call's parts. Any fix must also change `TestACycleThroughASilentClientsPartEndsInTime`, which expects the victim in this very scene.

**Cost.** None.

**Test.** `TestAPartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent` in `lab/sim/world/longlease_test.go`. The excuses are `isHard` in the simulator and `mayBeStranded` in `lab/check`.

**In the third core.** Rule 2.4: a part that has not come back 200 ms after its recall counts as held, so the cycle is real, and its weakest member is the victim. That now happens under the default lease too, and after a pause of 200 ms, where it took 1.55 s. `TestACycleThroughAFailedClientsPartEndsInTime` requires it.
