# An old record made a standby drop its copy

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of 243,000 seeds.

**How it showed.** A shard's standby ignored its stream for good. With two nodes it could not be replaced, so no mirrored transaction there got another answer. A failover would have promoted an empty copy, and so lost every mirrored lock.

**Cause.** The shard had been moved to that node, and taken back before the node heard of the move. The owner then streamed a new copy to it, and named it. Only now did the node read the record of the move.
It found that it owned an epoch whose locks it lacked, and dropped what it had, which was the copy of a later epoch.

**Fix.** A node that has a copy ignores any record that is older than that copy's stream. It did so already for records that give the shard to others.

**Cost.** None.

**Test.** `TestAStandbyKeepsItsCopyThoughAnOlderRecordGivesItTheShard` in `internal/core/owner`.
