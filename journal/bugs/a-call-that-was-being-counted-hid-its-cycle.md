# A call that was being counted hid its cycle while any of its shards was away

Ids: none (found later). State: fixed.

**Found by** the simulator: seeds 40143924 and 30031375 at `2b190962`.

**How it showed.** A cycle stood for over 2 s, though the shards of its keys were served.

**Cause.** A call that may be over a limit gives back its parts and is counted. It left no shadows meanwhile, and the count waits for every shard.

**Fix.** It leaves shadows like any other slow call. The oracle was first taught to excuse this, which was wrong, and no longer does.

**Test.** `TestACycleEndsInTimeThoughItsCallIsBeingCountedAtAShardThatIsAway` in `lab/sim/world`.
