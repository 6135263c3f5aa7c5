# A silent member that had come back went on being passed over

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A paused client came back, and its call still waited. One stronger transaction after another closed a cycle with that call, and was aborted in its place.

**Cause.** [A member that is passed over](a-cycle-stands-for-a-failed-clients-long-lease.md) cannot be a victim for 0.8 s. So sweeps passed it over in that time, and each began the 0.8 s again. The simulator missed it, because it took a transaction that had once been silent for silent ever after.

**Fix.** Only a check that finds the client silent prolongs the time in which sweeps pass it over (`owner/rollcall.go`). The simulator allows a verdict in its place only for 1.6 s after its silence: those 0.8 s, and two steps of a sweep. For a cycle that closes after its return, those 0.8 s are [an open bug](a-member-that-is-back-is-passed-over-in-new-cycles.md).

**Cost.** A cycle that closes in those 0.8 s can still have the stronger victim. Without that, a cycle that the first sweep failed to break would stand for over 2 s: 2.3 s in `TestACycleEndsInTimeThoughTheVerdictInASilentMembersPlaceIsLost`, against 1.7 s. One that closes just afterwards waits up to 0.8 s for its victim.

**Test.** `TestAMemberThatIsBackIsSoonRankedAsItIs` in `lab/sim/world/longlease_test.go`.
