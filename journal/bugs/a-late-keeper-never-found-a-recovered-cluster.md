# A keeper that returned over a minute after a recovery never joined

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** Its only seed was the lost coordinator. It advised another recovery, though its folder listed five keepers that served.

**Cause.** Without a quorum, a node asks one of its seeds or coordinators, and one of the members in its last map. After a restart it has no map.

**Fix.** The keepers in its folder count among those members.

**Cost.** A node that has restarted and has no quorum makes two calls a round, as the others do, and not one.

**Test.** `TestAKeeperFindsARecoveredClusterThoughItsSeedAndItsCoordinatorAreGone`, which failed without the fix.
