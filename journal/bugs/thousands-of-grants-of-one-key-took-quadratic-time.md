# Thousands of grants of one key took quadratic time

Ids: none (found later). State: fixed. No release had it.

**Found by** a model-run lane of CI on busy cores.

**How it showed.** Under the race detector `TestATransactionMayHaveOnlySoManyCallsWaiting` took 69 s on idle cores. On busy ones its owner fell so far behind that a bystander's lease ran out.

**Cause.** The records of one key were one sorted slice, and 65,536 waiting calls are not granted in order. Each grant moved half of it. That took 0.6 s in all without the race detector.
The first guess, that a client reverses a burst whose calls all wait, did not explain disorder on that scale.

**Fix.** They are kept in blocks of at most 512 (`internal/core/held/crowd.go`). The test then took 40 s, and in a profile the grants took 5 s.
Its node still shares a process with 65,536 goroutines under the race detector, so a lost lease on busy cores is not ruled out.

**Cost.** 16 bytes for each key that has several records.

**Test.** That one, unchanged, and `TestALargeCrowdKeepsItsOrderInBoundedBlocks`.
