# A `LockAll` that waits for a settlement holds keys outside every range

Ids: k3. State: open.

**How it showed.** One `LockAll` read a row of a table and updated 10,001 others, which overlapped a settlement's range. While it waited it kept the row that it had read, and a bystander waited for that row for as long as the settlement ran. That breaks rules 2 and 10.

**Cause.** `keptWithLead` in `holder/span.go` kept every granted part in the table of the waiting part whenever that needed a replacement. It is meant for two requests that pass the budget only together. The simulator (`firm`) and `lab/check` (`possiblyHeldDuring`) excused it.

**Fix.** Not reached. Giving the part back mends the case in which the waiting request passes the budget alone. The whole cure has the owner plan a call's requests for one table together.

**Cost.** None yet.

**Test.** `TestALockAllThatWaitsForARangeBlocksNothingOutsideIt` in `lab/sim/world/replacement_test.go`.
