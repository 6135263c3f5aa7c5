# The passes of large calls held up other cycles

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Two nodes could not reach each other, and large calls at one of them kept passing. Unrelated rings of two across those nodes stood for up to 6 s, also under the default budget. That broke P37.

**Cause.** [A fix](cycles-among-large-lockalls-stood-for-seconds.md), which was in no release, charged those passes to the allowance of all the node's probes. Confirmations were then dropped, and no sweep could see both owners.

**Fix.** Passes of calls with over 1,000 keys have an allowance of their own. While that is spent, a probe leaves such a pass to a sweep or to the next round.

**Cost.** Such calls still hold up one another's passes, and [knots of very large calls stall more often again](cycles-among-large-lockalls-stood-for-seconds.md).

**Test.** `TestPassesOfLargeCallsHoldUpNoOtherCycle` in `lab/sim/world/starve_test.go`.
