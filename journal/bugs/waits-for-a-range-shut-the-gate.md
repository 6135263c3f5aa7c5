# Calls that waited for a coarsened range shut the table's gate to keys outside it

Ids: t5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A settlement held a range, and some call ran into it at least every 100 ms. When more than 256 other transactions wanted to be open at once in that table, on free keys outside the range, they waited for a few times their hold: 8 s where each held its key for 5 s.

**Cause.** `noteParked` told the gate of a conflict for every call that was parked, and the gate's clock adds permits only while it has seen none.

**Fix.** A call that a range confines, directly or through the call ahead of it, is no conflict to the gate and costs it no permits. Holders that wait for each other still count as before, so a table that is jammed by short ranges still closes its gate. So does a convoy of transactions that may not yield, and wait for each other's keys behind a settlement.

**Cost.** A burst beside a range is let in as fast as one in a table without conflicts.

**Test.** `TestCallsThatWaitForARangeShutTheGateToNoKeyOutsideIt` in `internal/core/owner/jam_test.go`.
