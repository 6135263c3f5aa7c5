# Settings that kept changing could keep a node from joining or resigning, and the grantors from being replaced

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading. In the test a setting changes between each read of the map and the write that follows, and the node never joins. Real processes beside an etcd on the same machine still got through.

**Cause.** All three writes were conditional on the map's version, which every setting raises.

**Fix.** A node resigns if no shard's record has changed, and the grantors are replaced if neither their list nor a shard's record has. A node that joins must only be sure that its incarnation has not been ended meanwhile. An end writes both the version and the census, so its tries are conditional on each in turn.

**Cost.** etcd compares every shard's record for the first two. A join whose first try fails reads etcd once more.

**Test.** `TestSettingsThatKeepChangingHoldUpNoOtherWrite` and `TestANodeDoesNotResignWithAShardThatItHasNotHeardOf` in `internal/cluster/placement/placement_test.go`.
