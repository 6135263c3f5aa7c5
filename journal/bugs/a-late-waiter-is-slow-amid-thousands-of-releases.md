# A late waiter is slow amid thousands of releases behind a silent standby

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, which read the code.

**How it showed.** Thousands of releases waited for a silent standby, and a call then asked for a key of one of the earlier ones. Among 15,000 on real processes, two calls of three were still out after 1.5 s, against rule 26.9.

**Cause.** To fill [the list of ended branches](../ending-through-the-record.md), the owner kept a note of each end, and looked at the latest 128 and at 128 others every 50 ms.

**Fix.** The notes are gone. While the standby is silent and any call waits, each look starts a pass over all the shard's branches, in slices. The same three calls took 46 to 60 ms.

**Cost.** Those passes, at most one in 50 ms, until the standby answers or the list is full. Their CPU was not measured.

**Not traced.** Before the fix, a call for 20 small holders' keys in several shards took 1.2 to 1.7 s. That was not run again.

**Test.** `TestALateWaiterPassesASilentStandbyInTimeAmidThousandsOfReleases` in `internal/core/owner`.
