# A cycle stands for the whole of a failed client's long lease

Ids: k5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A client with a lease of 30 s was paused or killed while one of its transactions waited. Another transaction, under the default lease, then closed a cycle with it. The cycle stood for 20 to 30 s, where the promise is 2 s.

**Cause.** Probes must pass through the failed client. Both waits stood at owners that were well, but nobody asked for a sweep, and a sweep did not see a call whose link was closed. The simulator and `lab/check` excused it.

**Fix.** A client is silent at an owner from when the default lease would have reaped it there (`owner/rollcall.go`). Its calls then count in a sweep without [a roll call](a-victim-of-a-call-that-had-returned.md), and rank above all others, so the victim is a member that can be told. Sweeps begin 0.4 s sooner, since one step takes that long while any node is down. For 0.8 s after it has been passed over a transaction cannot be a victim, so that a client which comes back just then does not give the cycle a second one. For the same reason a client refuses a verdict that has been under way for the default lease, and asks again. The owner of a cycle of two hears from the victim's client before it fails the call, or a paused one would be chosen and the other would wait for its lease.

Only its client can say whether a provisional grant is kept. So one with a long lease says so before its transaction can wait again, and not only when it is asked.

Three waits still last for the lease, as any wait for a dead holder does. If no member can be told, there is nobody to abort. If the victim fails while its verdict is under way, the cycle has been broken and it keeps its locks (rule 15). And a provisional grant that no owner has heard to be kept is on no deadlock, as far as anyone can know. The checkers allow the first, and the simulator the third. [The second](a-victim-that-fails-while-it-is-told-keeps-the-others-waiting.md) and [the third](a-cycle-through-a-silent-clients-part-stands.md) are open bugs. The checkers' excuse for any member's long lease has gone.

**Cost.** The victim may be stronger than the silent member, whose call may also have returned unheard (rules 13 and 14). While a silent client has a waiting call or blocks someone, there is a sweep about four times a second. A client with a long lease sends one more message to each shard of a call that spans shards, if the transaction locks again. A sweep's check and a snapshot each gain a field. An owner of 0.1.0 does none of this.

**Test.** `TestACycleIsBrokenInTimeThoughAMemberWithALongLeaseHasFailed`, `TestASilentMemberIsPassedOverWhereverItWaits` and `TestAVerdictThatASilentMemberReadsLateMakesNoSecondVictim` in `lab/sim/world/longlease_test.go`.
