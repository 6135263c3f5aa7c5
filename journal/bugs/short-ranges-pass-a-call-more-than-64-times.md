# Short ranges can pass the oldest call more than 64 times

Ids: none (found later). State: open.

**How it showed.** Twelve readers kept taking short shared ranges at four places of a table, and a writer asked for one key in each place. With real processes and no fault, as many as 132 later ranges were granted before it, and in simulated time 170. A wide range among short exclusive ones was passed likewise. The client guide says that no call is passed more than 64 times once it is the oldest. The call is served in the end: at 01b90d7 it [starved](short-ranges-starved-a-writer.md), and was passed up to 2,913 times.

**Cause.** A call that a range blocks reserves nothing outside that range, so a later range that lands elsewhere passes no reservation and is not counted. What is counted is each later range on which the call is parked, up to 16. That is the youngest in its way, and stands for all that were granted since the last. So the bound is 16 rounds of holders, however many each round has.

**Fix.** Not reached. The grants themselves must be counted, although the call has no reservation where they land. A number lower than 16 would only move the limit.

**Cost.** None yet.

**Test.** `TestAWriterIsPassedByAtMost64ShortRanges` in `lab/sim/world/starve_test.go`.
