# After a break in a flood, a cycle can stand for just over 2 s

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The simulated flood with breaks of 0.9 s was run with leases of 30 s in place of the default. The slowest of 2,400 cycles stood for 2.04 s, and the next for 1.91 s. The simulator found it. With twelve seeds in place of four, 4 of 7,200 cycles took over 2 s, and the slowest 2.19 s. Under the default lease 2 did, and the slowest took 2.08 s.

**Cause.** The cycle of 2.04 s was traced. Its closing call took 0.16 s to be read, and the connections broke before a sweep had seen it. They were back 1.1 s later, and both calls had been asked again after another 0.2 s. That left 0.46 s. A gathering takes 0.15 s among 20,000 waiting calls, and a sweep [needs its members' answers](a-sweep-does-not-wait-for-a-slow-links-answer.md). The last of those queued for 0.19 s on its overloaded link, missed the second sweep by 19 ms, and counted in the third.

**Fix.** None yet. Two were tried on those twelve seeds, and taken out again:

- An owner passed on no fresh probe from an overloaded link, so that fewer stood in front of the answer. The test's four seeds then passed, but only by chance: 2 cycles still took over 2 s, and the slowest 2.38 s.
- A second sweep waited up to 62 ms for an answer that was already late. That made all sweeps longer, and at least 9 cycles took over 2 s.

What is left to try is to send a verdict as soon as the last answer comes, without another gathering, and to have the owner read such answers ahead of the rest of their link.

**Cost.** None.

**Test.** `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` in `lab/sim/world/flood_test.go`.

**In the third core.** Clients have no part in the search, and a holder's waits are repeated at once after a break. All 2,400 cycles of `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` end within 2 s. The slowest cycles in such floods take 1.9 s, so there is little to spare.
