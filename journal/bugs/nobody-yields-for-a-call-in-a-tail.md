# A stuck holder does not yield for a call at the back of a long queue

Ids: none (found later). State: fixed.

**How it showed.** X held a key and waited for an idle holder. A first call asked for that key and for a hot one. With 20 calls ahead of it for the hot key, X yielded within half a second. With 100 it yielded after 3 s, when the call had reached the front. That breaks rule 22. The call had to wait for the hot key anyway, so it loses only the time that X then takes to let go.

**Cause.** [The fix for a jam that outlived its cause](a-jam-outlives-its-cause.md) brought it. A call in a tail has no claims in any index, and that is where a holder's waiters are looked up (`meetWaiters` in package `locktable`). By reading, a holder of the hot key itself is not told either, if its mode conflicts with a call in the tail and with none at the front.

**Found by** a model-run review of that fix.

**Fix.** A call in a tail has one claim, in a layer of its own (`table.inTails`). No call searches that layer, and no holder that turns long wakes those in it, which were the causes of the jam. It is read only to learn whether someone waits for a holder: when that reports that it would yield, and in each round of blocking notices. So it also finds a holder that took its key, or a range around it, after the call had joined the tail.

At first each holder in the way of such a call also got the round's blocking notice. `TestAConvoyDoesNotOutliveItsRoot` then failed, with a p99 of 8 s. No cycle runs through a tail, so now such a holder is only asked to yield, if it may.
That test still failed, narrowly, until the new layer neither left work for later nor drew priorities from the shard's sequence. Its scene, in which nobody may yield, now runs as it did before this fix. So the test has no margin: it allows 13 s, and at three loads that differ by one transaction a second the convoy took 13, 11 and 11 s to clear before the fix, and over 13, 10 and 13 s with other priorities.

**Cost.** A call in a tail puts its keys into a tree once, and takes them out once. With five keys and 20,000 calls in the tail, a whole transaction took 9 to 11 µs in the lock table in place of 7 to 8 µs, on a busy machine. Other calls pay nothing. The claim's memory comes out of what the call was already charged for its place at the front.

**Test.** `TestAHolderYieldsForACallAtTheBackOfALongQueue`, `TestAHolderThatIsStuckYieldsForACallThatJoinsATail` and `TestAHolderYieldsForACallInATailThatWantedItsKeyFirst` in `lab/sim/world/yield_test.go`. `TestTailsAgreeWithTheModel` now demands that each holder in the way of such a call is listed as a blocker.
