# A shadow waited for credit without a limit

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 4896 at 300797dc.

**How it showed.** A cycle stood for over 2 s, with a window of one request and a round trip of 0.7 s.

**Cause.** Unless the node is overloaded, a holder's call leaves without credit after a second, since no owner sees a wait that stands in line. Shadows have a line of their own, to which that did not apply.

**Fix.** It applies to both lines. A call that needs several requests in turn [can still be late](seeds-that-still-fail.md#at-300797dc).

**Cost.** A node that does not say that it is overloaded can be sent a slice of overdue shadows in each tick. That was not measured.

**Test.** `TestAShadowWaitsForCreditNoLongerThanAHoldersCall` in `internal/core/holder`.
