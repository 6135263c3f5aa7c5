# A cycle of silent members hid another, whose victim could be told

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two transactions of a dead client with a long lease waited for each other. A live transaction was on a second cycle with one of them, which stood for that lease. Seed 920241 of the simulator found it.

**Cause.** A sweep leaves each victim out of the graph as it looks for further cycles. It chose one for the cycle of [silent members](a-cycle-stands-for-a-failed-clients-long-lease.md) too, and only afterwards dropped that verdict. Every sweep chose the same.

**Fix.** Silent members stay in the graph, whatever cycles they close (`deadlock/victims.go`).

**Cost.** None.

**Test.** `TestACycleOfSilentMembersHidesNoOther` in `lab/sim/world/longlease_test.go`.
