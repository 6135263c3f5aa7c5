# A victim that had begun to prepare kept locks after its `Release` had returned nil

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** Its verdict arrived during `Prepare`. Its other shards went on blocking others, against rule 16.1.

**Cause.** Only the release of an active transaction freed what was prepared.

**Fix.** A verdict during `Prepare` makes the release free everything.

**Test.** `TestAVictimOfAPrepareThatIsUnderWayFreesAllItsLocks` in `lab/sim/world`.
