# A move left the cycle of a member that had been passed over without a victim

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A sweep passed over a silent member, and its leader was paused before the verdict left. The shard where that member waited moved, and its client came back. The cycle stood for 2.3 s.

**Cause.** Since [an earlier fix](a-member-that-came-back-was-a-second-victim.md), a snapshot says for how long such a member must not be a victim. It did not say that [sweeps still pass it over](a-member-that-came-back-went-on-being-passed-over.md). So they chose it, and its new owner refused each verdict.

**Fix.** A snapshot carries both times.

**Cost.** A snapshot gains a field, which 0.1.0 ignores.

**Test.** `TestACycleEndsInTimeThoughTheVerdictInASilentMembersPlaceIsLost` in `lab/sim/world/longlease_test.go`.
