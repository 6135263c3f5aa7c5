# A grant reports less than its transaction holds

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A `LockAll` named a table twice, with 6,000 keys each time. The first grant reported 6,000 entries and no range, although the second request had coarsened both. A call for no keys, or a `LockAvailable` with a limit of 0, reported nothing at all. A `LockTable` on a sharded table was never among the ranges. That broke P29, with no fault. The locks themselves were right.

**Cause.** Each request got the answer to its own part, which was true when that part was granted. A request without keys has no part, and so asked nobody.

**Fix.** See `holder/report.go`. All requests for a table get the answer with the highest fence. A request without keys peeks at its owner, if the transaction has locks in that shard. The client reports the locks on a sharded table from its own list. The protocol is unchanged.

The requests of one table also get the same fence, that of the part which was granted last. At first each kept its own. A test with real processes then saw a concurrent call's grant with a fence between the two, and without the range that the lower one reported.

**Cost.** A call for no keys takes a round trip if its transaction has locks in that table's shard, and waits for that shard like any other call.

**Test.** `TestEveryGrantOfALockAllReportsWhatIsHeldAfterTheWholeCall`, `TestACallForNoKeysReportsWhatIsHeld` and `TestAGrantReportsTheLockOnAShardedTable` in `lab/sim/world/grant_test.go`.
