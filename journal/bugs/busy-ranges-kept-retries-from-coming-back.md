# Retries never came back while ranges were busy at their owner

Ids: d12. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A transaction had yielded, and its obstacle had gone. Beside 80 contended ranges in other tables of the same owner, `Run` had still not tried again after 20 s.

**Cause.** Retries gave way to wake queues without any bound, and every release of a contended range makes a short one. So they needed a whole millisecond without any.

**Fix.** Retries give way for one second at most, which is the time that one wake queue is meant to take.

**Cost.** Retries can overlap the end of a wake queue that slow links have stretched. Beside ranges that are always busy, a retry still waits that second.

**Test.** `TestARetryComesBackOnceItsObstacleHasGone` in `lab/sim/world/yield_test.go`.
