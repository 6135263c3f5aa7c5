# An `Attach`'s refusal went to the earlier client

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** With lock memory full, `Attach` waited for 10 s and then blamed a missing owner.

**Cause.** The answer was sent to the branch's session, which had not changed hands yet. That client could have taken it for the answer to a request of its own.

**Fix.** It goes to the session that asked.

**Test.** `TestAnAttachThatFindsNoLockMemoryIsToldSo` in `lab/sim/world`.
