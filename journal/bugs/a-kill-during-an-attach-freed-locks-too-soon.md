# A kill during an `Attach` freed locks before the earlier client's `HeldUntil`

Ids: none (found later). State: fixed.

**Found by** the simulator, in the first 3,000 seeds that had prepared transactions.

**How it showed.** The locks went 72 ms after the earlier client was told that it had lost the transaction, and before the time that `HeldUntil` had given it. That is against rule 15.4.

**Cause.** Only an `Attach` that ran to its end waited for the earlier trust. One that a kill aborted returned at once, and its release freed the locks.

**Fix.** A victim that has ever been attached keeps its locks until its deadline, though it is released.

**Test.** `TestAKillDuringAnAttachFreesNothingBeforeTheEarlierClientsHeldUntil` in `lab/sim/world`.
