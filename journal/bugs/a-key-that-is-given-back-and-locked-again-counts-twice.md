# A key that is given back and locked again counts twice

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run check of the running system.

**How it showed.** A transaction locked one key 21 times, with a `RollbackTo` or an `Unlock` in between. In a cycle with one that had 10 keys, the latter was the victim. That breaks P42, with no fault.
So it was when a transaction scanned the same 10,100 rows four times, and the other held 20,001 keys.

**Cause.** To give a key back does not lower the weight (rule 25), and nothing remembers that the key has counted, unless it lies inside a range.

**Fix.** One was tried, and has been undone. Every key and explicit range that was given back went into the holding's sketch, at 40 bytes each up to the budget. That weighed them exactly, but [the memory made drains fail and had bystanders refused](keys-that-were-given-back-kept-their-memory.md), which is worse.
It also did nothing for a scan of more rows than the budget, since the sketch then has only an estimate, and that does not cap the weight of exact keys.

It is left to try to keep only the sketch's 1,024 smallest hashes for such keys, and to let their estimate cap exact keys too. That is still 8 KiB for each transaction and table, so it would have to be dropped before a refusal or a heavy move.

**Cost.** None.

**Test.** `TestAskingAgainAddsNoWeightAfterALockHasBeenGivenBack`, `TestNorDoesAskingAgainForARange`, `TestAFailedCallLeavesTheWeightOfKeysThatHadBeenGivenBack` and `TestNorDoesScanningMoreRowsThanTheBudgetAgain` in `internal/core/locktable/sketch_test.go`.

**In the third core.** Rule 14.2: weight is what is held, and no longer what has ever been locked. So what is given back stops counting, and counts once if it is locked again. `TestKeysThatWereGivenBackLeaveNoWeight` requires it.
