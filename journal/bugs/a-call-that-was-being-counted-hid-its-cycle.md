# A call that was being counted hid its cycle while any of its shards was away

Ids: none (found later). State: fixed.

**Found by** the simulator: seeds 40143924 and 30031375 at `2b190962`.

**How it showed.** A cycle stood for over 2 s, though the shards of its keys were served.

**Cause.** A call that may be over a limit gives back its parts and is counted. It left no shadows meanwhile, and the count waits for every shard.

**Fix.** It leaves shadows like any other slow call. The oracle was first taught to excuse this, which was wrong, and no longer does.

A count first undoes its call's shadow in that table. At first it did so in all tables, which could cut short another count's frames, and the call then never returned. Only seed 57136129 at `257ddf8d` shows that: two attempts at a scene did not.

**Test.** `TestACycleEndsInTimeThoughItsCallIsBeingCountedAtAShardThatIsAway` in `lab/sim/world`.
