# A node that was cut off said that a table had no locks

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A node reached the owners and no coordinator, and a shard moved. Asked there, `rowlock locks --table` and `rowlock top --table` showed nothing, and did not say `INCOMPLETE`.

**Cause.** A move was noticed by reading the map again, which takes a quorum. The former owner answered truly that it held nothing.

**Fix.** A report names the shards that its node serves, as the answers to `kill` and `prepared` already did. Without a quorum, a shard that is missing there makes the answer incomplete.

**Cost.** None.

**Test.** `TestANodeThatIsCutOffFromEtcdSaysThatAListLacksAShardWhichHasMoved` in `internal/node/inspect`.
