# A long queue cost a shard its silent standby

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An owner lost its large packets, while durable transactions timed out and retried. After 10 to 27 s it dropped its standby. It was then killed, and a rival got a prepared key.

**Cause.** Every stream failed at 64 MiB queued.

**Fix.** The standby's stream is bounded only by lock memory. [The same check](../silent-standbys.md) found three kinds of late cycle, which that file has.

**Cost.** Such a queue can fill the memory, and calls then get `ErrLimit`.

**Test.** `TestASilentStandbyStaysHoweverMuchIsQueuedForIt` in `internal/core/owner`.
