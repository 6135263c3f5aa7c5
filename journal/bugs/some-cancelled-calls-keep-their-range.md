# Some cancelled calls fail, and keep their coarsened range

Ids: none (found later). State: fixed for the stream. A `LockAvailable` comes under rule 2.2.

**Found by** a model-run check from outside.

**How it showed.** At its budget, a transaction's `lock` on the stream was cancelled, and an `unlock` in another table or a `prepare` followed at once. The call was answered as cancelled, and its range stayed.
A `LockAvailable` of 3,000 keys whose deadline passed in its first round also kept that round's range.

**Cause.** The gateway abandons all of a transaction's cancelled calls before those two commands, without the owner's answer. And a `LockAvailable` that needs more rounds fails, whatever the first has done.

**Fix.** The stream abandons no call. An `unlock` goes ahead beside a call that is being withdrawn: all of that has been sent, so the owner sees the two in the stream's order. A `prepare` waits for those calls' outcomes.
A withdrawn `LockAvailable` was made to return the keys that it had so far. [That was a false answer](a-cancelled-lockavailable-skipped-free-keys.md), and was undone, so it fails and keeps its range.

**Cost.** A `prepare` can wait up to 0.15 s.
A call whose owner does not answer in 0.15 s, or whose single request was cancelled by its caller, can still leave its range, under rule 2.2.

**Tests.** `TestACancelledCommandKeepsItsGrantThoughAnUnlockOrAPrepareFollows` in `internal/node/gateway`.
