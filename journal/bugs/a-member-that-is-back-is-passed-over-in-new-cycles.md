# A member that is back from a silence is passed over in cycles that close afterwards

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A client with a lease of 30 s was paused for 1.7 s, and a sweep passed its waiting call over. A stronger transaction closed a new cycle with that call 0.1 s after the client was back, and was aborted. The weaker could have been told, so that breaks rule 14. A model-run review of the fix found it.

**Cause.** [Sweeps go on passing it over for 0.8 s](a-member-that-came-back-went-on-being-passed-over.md), in case the verdict in its place has been lost (`outranks` in `owner/rollcall.go`). The cycle that stood during its silence needs that, or it would stand for over 2 s. But the mark was on the transaction, and so covered every cycle.

**Fix.** A sweep's check names the members of its cycle by a hash, and the owner notes in which cycles it has passed the member over while it was silent. Once the member is back, only those are confirmed with it passed over, and only on those is a verdict on it refused. So a probe makes it the victim of any other cycle at once. The names travel with the shard. The simulator no longer lets a member that is back be passed over for a victim that had not waited by then.

A cycle is known by its members, not by its calls, because a victim that has outgrown a verdict asks again under a new id, and that cycle must still end within 2 s. So if the very same transactions close a cycle again within the 0.8 s, it is taken for the old one. All cycles are, for 0.8 s, if a member was passed over in more than 64 at once, or by a leader of 0.1.0.

**Cost.** One field in a sweep's check and one in the snapshot. Cycles through a silent member no longer share the check of its edge. A new cycle through a member that is back, if it is too long for probes, can wait for up to 0.8 s.

**Test.** `TestAMemberThatIsBackIsTheVictimOfACycleThatClosesAfterwards` and `TestAMemberThatIsBackIsTheVictimOfANewCycleThoughItsShardHasMoved` in `lab/sim/world/longlease_test.go`.
