# The idle limit counted the time of a call that had yet to return

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 1200020345 at `e592ee16`, a transaction was ended as idle in the instant after its call had returned.

**Cause.** Among hundreds of calls, one that fails is handed back in a later step. The client was paused in between, and that counted as idle time.

**Fix.** Idle time begins when the call is handed back.

**Test.** `TestATransactionIsNotIdleBeforeItsFailedCallsAreHandedBack` in `internal/core/holder`.
