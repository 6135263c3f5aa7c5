# Many victims behind a silent standby overflow the record

Ids: none (found later). State: open.

**Found by** the model that wrote [the list of ended branches](../ending-through-the-record.md).

**How it shows.** The list has room for 128 branches, of which releases may take 64. A further victim costs the shard its standby, or beside prepared locks keeps its keys until some node has the copy.

**Cause.** Every node hears of each write to a record, so the list must be short. Nothing leaves it until the standby answers or is replaced.

**Attempts.** The list itself ended this for fewer victims. The second attempt put one more item in the list in place of the drop, which voided every unprepared branch of a copy that had not come to a given entry.
The 129th victim's key was then free within its 0.8 s, also beside prepared locks, and the standby stayed named. But a failover took a bystander's mirrored locks, as it does after the drop, and by that rule it would beside prepared locks too. The record would meanwhile name a standby that keeps none of them.
So it was not kept, and the test now also asks for that bystander's locks.

No item of a fixed size can do better, since any subset of the copy's branches may be the victims. What is left to try is a key of its own in etcd, which only a promoted standby reads.

**Test.** `TestVeryManyVictimsBehindASilentStandbyCostNeitherItNorTime` in `internal/core/owner`.
