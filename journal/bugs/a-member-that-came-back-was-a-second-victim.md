# A silent member that came back became its cycle's second victim

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A sweep passed over a silent member, and its verdict on the other was held up for 0.3 s or more. Meanwhile the silent one came back, and the shard where it waited moved. Both were aborted.

**Cause.** [A member that is passed over](a-cycle-stands-for-a-failed-clients-long-lease.md) cannot be a victim for 0.8 s. A move forgot that. And nothing kept the other's verdict from arriving later still.

**Fix.** A snapshot carries what is left of those 0.8 s. A sweep marks a victim that stands in for a silent member, and its owner takes that verdict only within 0.4 s of having checked its edge. The two checks are at most 0.4 s apart. A sweep that has found a cycle is followed by another.

**Cost.** A snapshot and a sweep's check each gain a field, which 0.1.0 ignores.

**Test.** `TestASweepThatIsHeldUpMakesNoSecondVictim` in `lab/sim/world/longlease_test.go`. It fails without either half of the fix.
