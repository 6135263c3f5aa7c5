# An overload of the busiest shard outlasted its moves

Ids: none (found later). State: open.

**Found by** [a model-run night on 200 one-core machines](../where-the-time-goes.md), the fourth there.

**How it shows.** The host took a third of the busiest owner's core, and that owner fell behind. Its shard moved twice, and each heir filled its core at once.
For the last 100 s about 3,000 transactions a second failed on average, which was 4.2% of the night's. The settlement of 8M rows did not finish. No key was held twice.

**Cause.** Not traced. The heirs' hosts also took a quarter to a third of their cores, and the table's hottest key is near its capacity there even when all is well.
It is not known whether an earlier version would have done better on those hosts.

**Test.** None yet.
