# Many victims behind a silent standby overflow the record

Ids: none (found later). State: open.

**Found by** the model that wrote [the list of ended branches](../ending-through-the-record.md).

**How it shows.** The list has room for 128 branches, of which releases may take 64. A further victim costs the shard its standby, or beside prepared locks keeps its keys until some node has the copy.

**Cause.** Every node hears of each write to a record, so the list must be short. Nothing leaves it until the standby answers or is replaced.

**Attempts.** The list itself, which ended this for fewer victims. What is left to try is a key of its own in etcd, which only a promoted standby reads.

**Test.** `TestVeryManyVictimsBehindASilentStandbyCostNeitherItNorTime` in `internal/core/owner`.
