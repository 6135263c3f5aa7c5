# A cycle at a failed owner stands until a long failover has ended

Ids: none (found later). State: open in part.

**Found by** a scene that was written for what [the oracle](../the-oracle-of-the-third-core.md) demands of rule 12.3, and that no seed had drawn.

**How it shows.** The owner has a lease of 3 s, as after `rowlock lease 3s`, and pauses as two transactions close a cycle in its shard. Their clients have leases of a minute. The first call returns after 2.77 s, when the next owner says that the locks are lost. Under the default lease the clients give up after 1.5 s.

**Cause.** Nobody can end a cycle in a shard that has no owner, and a transaction that holds locks there waits for it for as long as its client's lease.

With standbys a settlement no longer lengthens its owner's lease. But a mirrored transaction waits through any failover, so the default lease of clients is no protection for it. And a failover of 1.2 s leaves no room for the 0.8 s of a victim whose client fails just after it has resumed. [Seeds of the simulator](seeds-that-still-fail.md) show both.

**What is fixed.** An owner [takes no more than a second by itself](../an-owners-longest-lease.md), so the bound holds at the defaults, and under any setting up to that (`TestACycleEndsInTimeThoughAStarvedOwnerFails`).

**Why it is open.** An operator can still set up to 3 s. To refuse that would end the bug, but would override stored settings, and take away the only remedy for machines that all stand still for seconds.

**Attempt.** With every setting cut down to 1 s, the test passes. It was not kept, for those two reasons.

**What cannot hold together.** Under a lease of 3 s, an owner that pauses for 2.5 s may still grant afterwards, so nobody else may grant its keys meanwhile. A member of a cycle in its shard therefore cannot get its key within 2 s, whatever is done to the others.
That holds for any setting of 2 s or more. It says nothing of the settings between 1 s and 2 s, or of how soon a member's call could fail.

**What a fix needs** under such a setting. Such a call could fail before the 2 s are over, though it may be on no cycle. That would start settlements over, against rule 26.4. Or a standby could take waits and report their edges before it may grant. Neither has been tried. It is no physical limit, since live clients know all that they hold and ask.

**Test.** `TestACycleEndsInTimeThoughItsOwnerPausesUnderTheLongestLease` in `lab/sim/world`.

**The grace.** For 0.6 s after a failover, the victim of a cycle through that shard now keeps its locks only until its owner's lease ends, or for 0.3 s. No trust reaches further. That saves 0.3 to 0.5 s, unless that owner has a long lease too (`TestADeafVictimOfACycleThatHasMetAFailoverKeepsItsLocksOnlyWhileItTrustsThem`).

**A second model's reading.** It is true that no member can be granted its key in time. But rule 12.1 asks only that a member is aborted, which needs no grant. So this is no proof that the rule must give way, and the bug stays open.
