# A starved replacement held up calls for ranges while its client's answer was late

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 7070062261 a `LockRange` waited where no holder was in its way. It queued behind [a replacement that waited for its own client's answer](a-replacement-whose-way-is-clear-waits-for-its-client.md), although that answer was late and the replacement reserved nothing.

**Cause.** Later ranges had passed the replacement often enough to starve it. Calls for ranges then wait for all that it needs, whatever it reserves, and that rule knew nothing of late answers.

**Fix.** A call whose answer is late binds no ranges (`bindsRanges` in `locktable/order.go`). It binds them again after the answer.

**Cost.** Ranges can pass a starved replacement while its answer is late, as calls for keys could already. Its patience grows after three late answers, so they do not starve it.

**Test.** `TestAStarvedReplacementHoldsUpNoRangeWhileItsAnswerIsLate` in `internal/core/locktable/policy_test.go`.

On real nodes a model-run check saw only about one queued range pass for each late answer, since that range is then an obstacle and the question is asked afresh. The others go on waiting, which is part of the open bug above.
