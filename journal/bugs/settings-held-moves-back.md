# No shard moved while table settings were being changed, so a stop aborted transactions

Ids: u9. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Beside a script that changed some 200 settings a second, a node took up to 8 s to hand over one small shard. About one stop in twenty lost its locks.

**Cause.** The controller moved shards only while its map and its list of members had the same version. Each setting raises the map's version, and the list is read only every 100 ms.

**Fix.** Only shards name members. So the controller now holds back only if the map is behind the list, or has a shard's record that is later than the list.

**Cost.** None.

**Test.** `TestANodeHandsOverWhileSettingsAreChanged` in `internal/node/move_test.go`, and
`TestOnlyALaterShardOrAMapThatIsBehindHoldsMovesBack` in `internal/cluster/controller/controller_test.go`.
