# A shard that was away held up all the later calls of a prepared transaction

Ids: none (found later). State: fixed.

**Found by** a model that read how branches are listed, and then showed it in the simulator.

**How it showed.** A prepared transaction's call to a shard that was new to it failed, because that shard was away. Its next call, for a free key in a shard that was there, did not return. By rule 18.3 it should carry on.

**Cause.** No call succeeded while any `PREPARE` was out, and the failed call had left one.

**Fix.** A call waits only for its own branches to exist, and [to be listed](a-lock-outlived-the-release-of-an-attached-transaction.md) by those that do.

**Cost.** None is known.

**Test.** `TestAPreparedTransactionGoesOnWithoutANewShardThatStaysAway` in `lab/sim/world`.
