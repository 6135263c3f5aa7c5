# A failed call keeps its keys if it was one of many, and another wanted the same key

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It was a remainder of [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md). A transaction has 64 or more calls unsettled at one shard. Two of them are granted one key,
and the later fails while its grant is on the way. Its keys, or its range, stay until `Release` or a rollback.

**Cause.** That grant was final, because [a record for each call held the owner for seconds](many-calls-for-one-key-held-their-owner.md).

**Fix.** No grant is final any more. In a burst, the calls that repeat a key or a range share one *counted* claim, which lists their grants (`locktable/counted.go`).
It goes when the last is revoked, and becomes final when any is kept. The number 64 now decides only how a grant is stored, so the simulator and the lock table's model also run with a burst of 1.
To hold calls back in the client was considered and dropped: the calls of a burst have mostly been waiting at the owner, where their edges must stay in sight.
The first form of this fix had each such grant go through the waiting calls again, and 65,536 took 47 s. A key in a counted claim is now left out of those searches (`TestAllTheCallsThatMayWaitForOneKeyAreGrantedQuickly`).

**Cost.** One more field in a snapshot, which 0.1.0 ignores. In a burst each repeated key has a claim of its own, about 500 bytes, which is admitted like any growth.

**Test.** `TestAKeyIsFreeOnceAllOfManyCallsForItHaveFailed` and `TestWhatManyCallsShareStaysIfOneOfThemIsKept` in `internal/core/locktable/revocable_test.go`.
