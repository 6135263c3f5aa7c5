# A retry's timeout blamed a holder that had gone

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** A transaction yielded to a holder, which released. A second later the owner paused, and the retry's deadline passed. Its `BlockedError` named that holder, against rule 5.4.

**Cause.** A withdrawal copied the earlier attempt's obstacle into the error, with no word from the owner.

**Fix.** That copy is gone. Like any other failed call, the retry waits for the answer to its `UNDO`, which names whoever was in its way.

**Cost.** Such a call returns a round trip later.

**Test.** `TestARetryNamesTheHolderThatItYieldedToOnlyOnTheOwnersWord`, which failed without the fix.
