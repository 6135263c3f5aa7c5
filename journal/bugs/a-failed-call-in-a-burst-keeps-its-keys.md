# A failed call keeps its keys if it was one of many, and another wanted the same key

Ids: none (found later). State: open.

**How it showed.** It is a part of [a failed call that keeps its keys](a-failed-call-keeps-its-keys.md) that remains. A transaction has 64 or more calls unsettled at one shard. Two of them are granted one key,
and the later fails while its grant is on the way. Its keys, or its range, stay until `Release` or a rollback.

**Cause.** That grant is final, because [a record for each call held the owner for seconds](many-calls-for-one-key-held-their-owner.md).

**Fix.** A record for each call was tried, and cost other clients their locks. What is left to try is one record that counts the calls which rely on it, and goes with the last.

**Cost.** None.

**Test.** `TestAKeyIsFreeOnceAllOfManyCallsForItHaveFailed` in `internal/core/locktable/revocable_test.go`.
