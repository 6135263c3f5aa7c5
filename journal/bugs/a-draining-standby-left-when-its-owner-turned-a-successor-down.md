# A draining standby was dismissed once its owner had turned a successor down

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, for every place where a copy is dropped.

**How it showed.** In a test of the controller, the only other copy was dismissed during the pause after one failed nomination.

**Cause.** The controller took a failed nomination to mean that no node could follow. But an owner with a bad link turns every candidate down, and is the one most likely to fail next.

**Fix.** A draining standby is dismissed only if every other node drains too, or has no capacity.

**Cost.** If no node has room for the copy, `rowlock drain` fails after 8 s and says so, and a stop takes that much longer.

**Test.** `TestADrainingStandbyStaysThoughItsOwnerTurnsDownEverySuccessor` in `internal/cluster/controller`.
