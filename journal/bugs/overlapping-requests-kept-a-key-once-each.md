# Requests that overlapped kept a key once each, far past the budget

Ids: t10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** One `LockAll` could have 1,024 requests for the same 10,000 keys. Its grant said 10,000 entries, but the owner kept ten million records until `Release`, and steps that visited them all took long enough to cost a bystander its lease.

**Cause.** A provisional grant satisfies no other call, since it may be given back, so each part records its keys again. Nothing removed the doubles when the parts were kept, and the limit counts distinct keys.

**Fix.** Once a part is kept, `Work` takes from it the keys that the transaction holds anyway, a claim at a time. While the parts are out the doubles are needed, so they have a new limit, which rule 11 states: 16 times the exact limit, and at least 160,000. It also stops a faulty client that asks for the same keys at ever lower levels. Giving a part back now counts only its own keys afresh. So that one call does not meet the limit, the client joins its requests of one table and mode if they name over 20,000 keys, and each more than twice on average. They then share a grant (`TestALockAllWhoseRequestsNameTheSameKeysIsServed` in `lab/sim/world/limit_test.go`).

The first version counted the doubles of a call that had returned against the next call, which is what brings that news, and could refuse it. While `Work` is removing them there is now room for as many again (`TestTheRecordsOfACallThatHasReturnedCountAgainstNoOther`).

**Cost.** Many calls at once that span shards and name the same keys, or one such call of a client of 0.1.0, can fail with `ErrLimit`, where they used to be granted. The client sorts the keys of three or more big requests in one table and mode once more, to see whether they overlap. An owner hears that a call has returned only with the transaction's next message to that shard, so the doubles last until then.

**Test.** `TestRequestsThatOverlapRetainAKeyOnce` and `TestTheRecordsOfOneKeyAreBounded` in `internal/core/locktable/memory_test.go`.
