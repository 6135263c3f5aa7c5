# Short ranges could pass the oldest call more than 64 times

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Twelve readers kept taking short shared ranges at four places of a table, and a writer asked for one key in each place. With real processes and no fault, as many as 132 later ranges were granted before it, and in simulated time 170. A wide range among short exclusive ones was passed likewise. The client guide says that no call is passed more than 64 times once it is the oldest. The call is served in the end: at 01b90d7 it [starved](short-ranges-starved-a-writer.md), and was passed up to 2,913 times.

**Cause.** A call that a range blocks reserves nothing outside that range, so a later range that landed elsewhere passed no reservation and was not counted. What was counted was each later range on which the call was parked, up to 16. That is the youngest in its way, and stands for all that were granted since the last. So the bound was 16 rounds of holders, however many each round had.

**Fix.** The grants themselves are counted. A range that is granted counts against each earlier call that wants some of it outside its scope, and against each whose reservation it passes as a holder's call. So the oldest call is passed by at most 16 ranges. The lock table's model counted every range that was granted, and now counts only later ones that conflict with the call, so it allows rule 10 no wider an exception than the contract does.

**Cost.** The grant of a range looks up the earlier calls that want some of it. A holder's range now waits for a call that 16 ranges have passed, where that could take 64.

**Test.** `TestAWriterIsPassedByAtMost64ShortRanges` in `lab/sim/world/starve_test.go`.
