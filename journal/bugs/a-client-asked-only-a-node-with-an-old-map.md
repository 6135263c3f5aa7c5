# A client asked the way only of a node that had an old map

Ids: none (found later). State: fixed.

**Found by** the simulator: seed 954279 at `2b190962`.

**How it showed.** A shard moved away from a node that was 1.2 s from the coordinators. Its clients did not find it for a second, and a cycle stood for 2.16 s.

**Cause.** A client dialled another node only if none answered. Its one node kept answering, with the old route.

**Fix.** Once a shard is away, a client with one node to ask dials a second. To do so at once was tried first: it often reached the same node by another address, and that session fenced one in use.

**Test.** `TestAClientFindsAMovedShardThoughItsOnlyNodeHasAnOldMap` in `lab/sim/world`.
