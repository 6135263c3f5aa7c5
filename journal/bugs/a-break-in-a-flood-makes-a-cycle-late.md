# A break in a flood made a cycle late

Ids: none (found later). State: fixed.

**Found by** the project's own test.

**How it showed.** One cycle of 2,400 stood for 2.12 s, among clients with long leases whose connections broke at a flooded owner.

**Cause.** The owner had not read one of the two calls when the break began, 0.66 s later. The break and the new session took 1.24 s, so the verdict came after 1.91 s.
The victim's client then sent an `UNDO` for the wait, and kept the call until that was answered. The owner read one of its requests in 31 ms, so the call used up its whole patience of 0.2 s.

The first guess was that a `RESUME` had left shadows before [the rule for silent clients](../silent-clients.md). It had not.

**Fix.** A verdict ends the victim's waits in its shard. So a part that was queued there needs no `UNDO`, unless `VICTIM` says that it has overtaken answers which wait for a standby.
A wait in another shard still needs one, so a cycle across two flooded shards has as little time to spare as before.

**Cost.** None.

**Test.** `TestABreakInAFloodLeavesEveryCycleItsBoundUnderLongLeases` in `lab/sim/world`.
