# A call that spans shards can still starve, among statements that span shards or if a part is large

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In the simulator, while [the commoner case](transactions-of-two-statements-starved-a-call-that-spans-shards.md) was being fixed. Among 100 workers whose two statements each lock three rows
of a sharded table, a `LockTable` was not granted in 30 s. Among 32 it took from 2 s to over 30 s. A `LockAll` with over 16 KiB of keys for one shard starves among statements of one row too.

**Cause.** In both cases the call cannot step aside, and gives back all its parts. In the first, the cycle runs through a worker's passive part, which cannot be granted.
In the second, the part travels in several chunks, and cannot be asked for again in the step in which its grant is freed.

**Fix.** One was tried for the first case: the part that steps aside waits behind the passive one, with a soft edge to its transaction. The `LockTable` was then granted within 2 s.
But in 14 of 3,400 seeds calls then waited in a table where nobody held anything, for as long as the worker waited elsewhere, which rule 4 forbids.
A whole fix may be to give a passive part no edge to a provisional grant, since that wait has not begun. The owner would then need another way to learn that the grant has been kept.
For the second case the client would have to hold back its withdrawal until the last chunk has left. Neither was tried.

**Cost.** None yet.

**Test.** `TestNorDoesItIfTheirStatementsSpanShardsToo` and `TestNorDoesItIfAPartHasThousandsOfKeys` in `lab/sim/world/starve_test.go`.
