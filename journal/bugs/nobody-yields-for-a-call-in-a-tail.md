# A stuck holder does not yield for a call at the back of a long queue

Ids: none (found later). State: open.

**How it showed.** X held a key and waited for an idle holder. A first call asked for that key and for a hot one. With 20 calls ahead of it for the hot key, X yielded within half a second. With 100 it yielded after 3 s, when the call had reached the front. That breaks rule 22. The call had to wait for the hot key anyway, so it loses only the time that X then takes to let go.

**Cause.** [The fix for a jam that outlived its cause](a-jam-outlives-its-cause.md) brought it. A call in a tail has no claims in any index, and that is where a holder's waiters are looked up (`meetWaiters` in package `locktable`). By reading, a holder of the hot key itself is not told either, if its mode conflicts with a call in the tail and with none at the front.

**Fix.** Not reached. The test passes without tails, but the jam was far worse. A call could look up the holders of its keys once, when it joins a tail. That would still miss those who take a key later.

**Cost.** None.

**Test.** `TestAHolderYieldsForACallAtTheBackOfALongQueue` in `lab/sim/world/yield_test.go`.
