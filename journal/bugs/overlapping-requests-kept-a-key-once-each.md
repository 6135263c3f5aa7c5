# Requests that overlapped kept a key once each, far past the budget

Ids: t10. State: fixed.

**How it showed.** One `LockAll` could have 1,024 requests for the same 10,000 keys. Its grant said 10,000 entries, but the owner kept ten million records until `Release`, and steps that visited them all took long enough to cost a bystander its lease.

**Cause.** A provisional grant satisfies no other call, since it may be given back, so each part records its keys again. Nothing removed the doubles when the parts were kept, and the limit counts distinct keys.

**Fix.** Once a part is kept, `Work` takes from it the keys that the transaction holds anyway, a claim at a time. While the parts are out the doubles are needed, so they have a new limit, which rule 11 states: 16 times the exact limit, and at least 160,000. It also stops a faulty client that asks for the same keys at ever lower levels. Giving a part back now counts only its own keys afresh. The client could merge the requests of one table and mode, and would then never meet the limit; that was not done, because each request has its own grant and fences.

The first version counted the doubles of a call that had returned against the next call, which is what brings that news, and could refuse it. While `Work` is removing them there is now room for as many again (`TestTheRecordsOfACallThatHasReturnedCountAgainstNoOther`).

**Cost.** A call that names the same keys so often fails with `ErrLimit`, where it used to be granted. An owner hears that a call has returned only with the transaction's next message to that shard, so the doubles last until then.

**Test.** `TestRequestsThatOverlapRetainAKeyOnce` and `TestTheRecordsOfOneKeyAreBounded` in `internal/core/locktable/memory_test.go`.
