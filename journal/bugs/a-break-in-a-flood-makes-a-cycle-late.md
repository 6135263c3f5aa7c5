# A break in a flood makes a cycle late

Ids: none (found later). State: open.

**Found by** the project's own test.

**How it showed.** One cycle of 2,400 stood for 2.12 s, among clients with long leases whose connections broke at a flooded owner.

**Cause.** It has not been traced. The test passed at c4073806. Since [the rule for silent clients](../silent-clients.md), a RESUME leaves no shadows, so a cycle is hidden until its calls have been repeated.

**Attempts.** None yet.

**Test.** `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` in `lab/sim/world`.
