# A failover drops a paused client's wait, as a move did, and hides its cycle for a long lease

Ids: none (found later). State: fixed for planned moves, within bounds; open for failovers.

**Found by** the port of the scenes, and confirmed by [a model-run review](../checking-the-ported-tests.md).

**How it showed.** A client with a lease of 30 s waits for a key, and is paused for 20 s. The shard of that wait moves. The key's holder then asks for one of the paused client's keys, and waits for 20.7 s, against rule 12.2. Under the default lease it waits for 1.4 s. The second core moved waits with their shard. A failover loses a wait in the same way, as it always did, and by reading so does it a dead victim's verdict.

**Cause.** A move carried records, and no waits. Clients repeat those in the new epoch, which a paused or dead client does not do. So no owner had the edge.

**Fix.** A freeze notes the waits of each branch whose lease is longer than the default, and the stream's last pass carries them. Whoever opens the next epoch makes shadows of them, which have edges, reserve nothing and are never granted. `RESUME` withdraws them, and the client's repeats take their place. Only waits that stood at the freeze are carried, so none that its owner had heard withdrawn comes back. One that is cancelled during the move counts until `RESUME`, as rule 13.2 allows. Under the default lease a move does no more than before. The stream has one more field, which a node may ignore.

**What is left.** A failover has nobody to carry the waits. A move leaves out a newcomer's wait, one for over 1,024 keys or whose keys came in several claims, those beyond 64 of a branch or 512 KiB of a shard (about 3,000 small ones), and any that the next owner has no memory for. No test shows the failover's case.

**Tests.** `TestAMoveHidesNoCycleThroughAPausedClientWithALongLease` in `lab/sim/world`; `TestAWaitUnderALongLeaseIsAShadowInEachEpochUntilItsClientResumes` and `TestAFreezeCarriesOnlySoManyWaitsAndKeys` in `internal/core/owner`. The simulator's oracle requires that each wait in a shard that opens is the shadow of one that was frozen. Its seeds missed the bug, since it counts a wait that no owner has only while its client could send it. The second core passed the first test.
