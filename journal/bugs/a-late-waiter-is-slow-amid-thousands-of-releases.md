# A late waiter is slow amid thousands of releases behind a silent standby

Ids: none (found later). State: open.

**Found by** a model-run check from outside, which read the code.

**How it shows.** Thousands of releases wait for a silent standby, and a call then asks for a key of one of the earlier ones. Among 10,000 it can wait for 3.9 s, by calculation, against rule 26.9.

**Cause.** To fill [the list of ended branches](../ending-through-the-record.md), the owner looks at the latest 128 ends and at 128 others every 50 ms.

**Attempts.** The look at the latest ends mended it for a call that waits before the release. What is left to try is to start from the waiting calls.

**Not traced.** A call for 20 small holders' keys in several shards took 1.2 to 1.7 s. By reading, a full owner also forgets the note of a head that is still put off, if its standby answers briefly and falls silent again.

**Test.** `TestALateWaiterPassesASilentStandbyInTimeAmidThousandsOfReleases` in `internal/core/owner`.
