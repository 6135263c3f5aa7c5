# After a break in a flood, a cycle among clients with long leases can stand for just over 2 s

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The simulated flood with breaks of 0.9 s was run with leases of 30 s in place of the default. The slowest of 2,400 cycles stood for 2.04 s, and the next for 1.91 s. The simulator found it.

**Cause.** It has not been traced. Under the default lease the slowest takes 1.8 s, since a sweep [needs its members' answers](a-sweep-does-not-wait-for-a-slow-links-answer.md), and those queue on overloaded links. That leaves little room.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` in `lab/sim/world/flood_test.go`.
