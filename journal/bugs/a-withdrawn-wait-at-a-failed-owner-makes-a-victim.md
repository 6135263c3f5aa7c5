# A wait that was withdrawn at a failed owner makes a victim

Ids: none (found later). State: fixed.

**Found by** the simulator: seed 300591188 at `842b49be`.

**How it shows.** A transaction withdrew its call while that owner was paused, and made a later call at another owner. Its client then fell silent.
A second after the withdrawal, a healthy transaction asked the shard's next owner for one of its keys, and got `ErrDeadlock`.

**Cause,** by a reading of the trace. The searchers kept [a lost wait](../lost-waits.md) until its client reached the next owner. That was taken for a limit where only failed nodes knew of the withdrawal.
Here a running owner had a later request, whose floor said that the call was over, and nothing took that to the searchers.

**Fix.** The searchers forget an epoch's waits when it ends, so no verdict rests on one. [The silent client loses the locks that could be on a cycle](../silent-clients.md) instead.

**Cost.** The silent client's transaction gets `ErrAborted` before a longer lease has ended, though it is on no cycle.

**Test.** `TestALostWaitThatIsOverMakesNoVictim` in `lab/sim/world`. It takes the place of a test that replayed the seed, since any change to the core gives a seed another course.
