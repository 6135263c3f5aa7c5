# A KeepAlive that repeated one handle held up every other caller for half a second

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In a cluster of 4,096 shards, a caller locked a sharded table, and named that transaction 10,000 times in each `KeepAlive`. On a node of two cores another caller's `KeepAlive`s then took 0.35 s, and up to 0.78 s, so its trust lapsed. With 64 shards they took 18 ms, and up to 57.

**Cause.** Each handle cost a look at every shard of its transaction, all in one turn, of which at most 50 ms is held against the caller.

**Fix.** A handle is renewed once in each request. Distinct transactions pay for their shards, so their room bounds the work. The other caller's `KeepAlive`s then took 8 ms, and up to 32.

**Cost.** A map for each `KeepAlive`.

**Test.** `TestAKeepAliveTakesNoLongerForRepeatingATransactionOfManyShards` in `internal/node/gateway/callers_test.go`.
