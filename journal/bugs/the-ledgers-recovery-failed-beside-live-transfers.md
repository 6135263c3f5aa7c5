# The ledger's recovery of a settlement failed beside live transfers

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** A settler was killed after `Prepare`. Beside 850 transfers a second among other accounts, the next `Settle` failed for its whole 40 s, and 3,001 accounts stayed locked.

**Cause.** `Recover` with no patience also lists the parts of live transfers. When their own processes finished them first, it took that for a failure, and `Settle` needed a round without any.

**Fix.** A part that another has finished is no failure, since both follow one decision. One that is just being finished is tried again, for up to 100 tries.

**Cost.** None. `Settle` still rolls back live transfers that are undecided at that moment, and they are done again.

**Test.** `TestRecoverDoesNotFailForAPartThatAnotherHasJustFinished`, which failed without the fix.
