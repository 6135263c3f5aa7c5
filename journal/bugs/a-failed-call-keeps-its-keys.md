# A call that has failed keeps its keys until `Release`

Ids: k1, c3, d18. State: open.

**How it showed.** An owner granted a call while its answers were held up, or read it only after a pause. Meanwhile the call failed by its timeout, with `ErrUnavailable` or with `ErrYield`. The transaction lived on, and eight seconds after the owner was back it still held the key and blocked others. Rule 2 says that such a key is freed as soon as the shard answers.

**Cause.** The client sends a `WITHDRAW`, but an owner frees only a provisional grant for that, and a call of one part is not provisional. The owner does not know which call took which key. The client ignores the late grant. The simulator excuses this (`mayRemain` in `lab/sim/spans.go`), and so does `leftNothing` in `lab/check`.

**Fix.** Not reached. The owner must be able to take back a grant of which the caller never heard, without freeing a key on which another call of the transaction has relied. Provisional grants do just that, so the likely way is to make every grant provisional until the next message says that it was heard. A trial by the review, which did that for the calls of holders, passed the test and broke the simulator, and was not traced. Rolling the whole shard back is no fix, since the transaction may hold other keys there; the test has that case. Until then, `RollbackTo` or `Unlock` frees such keys.

**Cost.** None yet.

**Test.** `TestAFailedCallLeavesNothingOnceItsShardAnswers` in `lab/sim/world/withdraw_test.go`.
