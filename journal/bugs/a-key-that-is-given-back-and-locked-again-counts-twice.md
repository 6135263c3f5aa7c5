# A key that is given back and locked again counts twice

Ids: none (found later). State: fixed.

**Found by** a tester of the running system.

**How it showed.** A transaction locked one key 21 times, with a `RollbackTo` or an `Unlock` in between. In a cycle with one that had 10 keys, the latter was the victim. That broke P42, with no fault.

**Cause.** To give a key back does not lower the weight (rule 25), and nothing remembered that the key had counted, unless it lay inside a range.

**Fix.** Every key and explicit range that is given back without its weight goes into the holding's sketch (`noteGivenBack`), which already knows the keys that have counted inside ranges, and moves with its shard. The simulator then found that a grant which is taken back could take the weight of such keys with it, for good. So `takeBack` leaves the weight of those that the sketch has.

**Cost.** A transaction that gives keys back keeps a hash of each until `Release`: 8 bytes for each of the first 1,024 in a table, and 40 for each further one up to the budget. Beyond the budget it keeps just those 8 KiB. A rollback and an unlock hash the keys that they free. While memory is short, [the known limit](asking-again-adds-weight-with-memory-full.md) applies to these keys too.

**Test.** `TestAskingAgainAddsNoWeightAfterALockHasBeenGivenBack` and `TestNorDoesAskingAgainForARange` in `internal/core/locktable/sketch_test.go`.
