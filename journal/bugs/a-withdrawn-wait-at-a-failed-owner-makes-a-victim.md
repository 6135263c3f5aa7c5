# A wait that was withdrawn at a failed owner makes a victim

Ids: none (found later). State: open.

**Found by** the simulator: seed 300591188 at `842b49be`.

**How it shows.** A transaction withdrew its call while that owner was paused, and made a later call at another owner. Its client then fell silent.
A second after the withdrawal, a healthy transaction asked the shard's next owner for one of its keys, and got `ErrDeadlock`.

**Cause,** by a reading of the trace. The searchers keep [a lost wait](../lost-waits.md) until its client reaches the next owner. That is a limit where only failed nodes knew of the withdrawal.
Here a running owner had a later request, whose floor said that the call was over, and nothing takes that to the searchers.

**Test.** `TestAWaitThatWasWithdrawnAtAPausedOwnerMakesNoVictim` in `lab/sim` replays the seed. A change to the core can give that another course without ending the bug, so a fix needs a scene of its own.
