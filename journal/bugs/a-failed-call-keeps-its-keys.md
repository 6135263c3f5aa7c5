# A call that has failed keeps its keys until `Release`

Ids: k1, c3, d18. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** An owner granted a call while its answers were held up, or read it only after a pause. Meanwhile the call failed by its timeout, with `ErrUnavailable` or with `ErrYield`. The transaction lived on, and eight seconds after the owner was back it still held the key and blocked others. Rule 2 says that such a key is freed as soon as the shard answers.

**Cause.** The client sends a `WITHDRAW`, but an owner frees only a provisional grant for that, and a call of one part is not provisional. The owner does not know which call took which key. The client ignores the late grant. The simulator excused this (`mayRemain` in `lab/sim/spans.go`), and so did `leftNothing` in `lab/check`.

**Fix.** The grant of a call of one part is now *revocable* (`locktable/revocable.go`, `holder/revoke.go`). Its claims carry the request's id and satisfy no other call, so a call that wants the same keys records them again, and taking the grant back frees nothing on which another call relies. Unlike a provisional grant it is never contested and edges to it are hard, so deadlocks and yields are as they were. Every request says below which id its transaction's grants in that shard are kept. A withdrawal revokes the grant only once the grant can no longer win the race; if the grant's answer was lost, the owner says that it stands and the client withdraws again. A range absorbs the locks inside it only when it is kept, and no other call's `Grant.Ranges` shows it before its own call is granted: the simulator found a caller that relied on a range which was then revoked. A snapshot has such grants in a new field, so that a node of 0.1.0 takes them for final. The simulator's excuse is gone. `lab/check` now expects of a strict history that a call of the Go client which gave up has left nothing after 1.5 s without a fault; it cannot tell anything sooner, or of a history that does not show every fault. One case remains: [a range that fits only by absorbing other locks](a-range-that-fits-only-by-absorbing-cannot-be-taken-back.md).

The checkers now hold every failure to this. `isGone` in `lab/check` has taken the place of `leftNothing`, and also applies to the cycles of victims. A refusal must have left nothing at once, and in a strict history any other failure must once its shards
have been answering for 1.5 s. It cannot judge a timeout or `ErrUnavailable` behind the public API, which the caller's own transport can give for a call that succeeded.
`firm` in the simulator and `possiblyHeldDuring` in `lab/check` now count a part as held only if its own call needs a replacement in that table, since rule 2 lets such a call be a victim.

**Cost.** Six fields are added to the link and three to the snapshot, and the version stays. A request is about eight bytes longer, and there is no further message unless a call fails. A later call of a transaction in the same table makes a claim and merges it, which is more work for the owner; that was not measured. While a range's call is out, and until the next request after it, the locks inside it still take memory, and they count against the budget of a concurrent call. With a client or an owner of 0.1.0, or after a move through one, the grant stays until `Release` as before.

**Test.** `TestAFailedCallLeavesNothingOnceItsShardAnswers` and `TestTakingAGrantBackFreesNothingElse` in `lab/sim/world/withdraw_test.go`, the script `revocable` and `revocable_test.go` in `internal/core/locktable`, and the planted bugs `grant-not-revoked` and `winning-grant-revoked`.
