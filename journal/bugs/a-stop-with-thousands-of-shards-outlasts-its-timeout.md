# A node with thousands of shards can take longer to stop than it is given

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** Two owners had 4,096 shards, and three nodes shared two cores. In a rolling restart the second owner still had 320 shards after the two minutes that the systemd unit allows. It was killed, which aborted a transaction.

**Cause.** The work of one move grows with the number of shards. The sender fetches the receiver's statistics of every shard, and builds its own, to see whether there is room. And every node copies the whole map for each change of one record.

**Attempts.** Without the question about room, a stop with 2,048 shards took 49 s where it took 88, in one run each. That is all that a cheaper question could gain, and the time would still grow with the square of the shards. It was not kept. A map that shares its unchanged parts has not been tried.

**Test.** `TestAChangeOfOneShardCostsNoMoreAmongThousands` in `internal/cluster/placement` shows the map's part.
