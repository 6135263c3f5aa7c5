# A move drops a paused client's wait, and hides its cycle for a long lease

Ids: none (found later). State: open.

**Found by** the port of the scenes, and confirmed by [a model-run review](../checking-the-ported-tests.md).

**How it shows.** A client with a lease of 30 s waits for a key, and is paused for 20 s. The shard of that wait moves. The key's holder then asks for one of the paused client's keys, and waits for 20.7 s, against rule 12.2. Under the default lease it waits for 1.4 s. The second core moved waits with their shard. A failover loses a wait in the same way, as it always did, and by reading so does it a dead victim's verdict.

**Cause.** A move carries records, and no waits. Clients repeat those in the new epoch, which a paused or dead client does not do. So no owner has the edge.

**What a fix needs.** The stream would have to carry each wait as a shadow, which lasts until its client resumes. That has not been tried, and would not help after a failover.

**Test.** `TestAMoveHidesNoCycleThroughAPausedClientWithALongLease` in `lab/sim/world`. It passes on the second core. The simulator's seeds miss it, since their oracle counts a wait that no owner has only while its client could send it.
