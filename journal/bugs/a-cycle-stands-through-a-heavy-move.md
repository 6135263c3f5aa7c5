# Under a long lease, a cycle stood for the whole of a heavy move

Ids: k13, d13. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A cycle ran through a shard that was frozen for a move of 6 s. Under the default lease it ended after 1.5 s. When a member had a longer lease it stood for the 6 s, though nobody had failed.

**Cause.** No probe passes a frozen shard. What ends the cycle is that a call there gives up, and `tend` in `holder/shard.go` measured that by the client's own lease. `auditCycles` in the simulator excused any cycle that met a move if a member had a long lease.

**Fix.** A call at a frozen shard gives up after the default lease, whatever its own. The simulator no longer excuses a cycle for a move.

**Cost.** Under a long lease, calls at a heavy shard that moves now fail with `ErrUnavailable` after 1.5 s, as others do. They used to wait. The transaction keeps its locks.

**Test.** `TestACycleThroughAMovingShardEndsInTimeUnderAnyLease` and `TestALongLeaseLengthensNoCycleWhileItsClientIsWell` in `lab/sim/world/longlease_test.go`.
