# Bystanders are refused beside a very large exact transaction

Ids: x3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With a raised budget, a transaction locked millions of scattered keys, and tens of thousands of calls that may not yield piled up behind it. In two runs of five, about 2% of the transactions on unrelated keys of that table were refused as overload. No key was held twice, and with the default budget it did not happen.

**Cause.** There are two, and neither is that of [the jam that outlived its cause](a-jam-outlives-its-cause.md). We traced them on a node with one core, with five million keys.

When the transaction ends, its keys take over a second to remove from the index. Each request did a slice of that, and so cost several times what it usually does. At 36,000 transactions a second, 37,000 were refused, in both of two runs, though only 100 calls had waited.

While 30,000 calls of holders wait, the owner looks up the blockers of each in every round, four times a second, and the sweeps read the edges of each too. Each of the two took a quarter of the core. At 28,000 transactions a second, about a fifth were refused for as long as the calls waited.

**Fix.** The first cause is mended. While a shard has tidying left over, a request only looks at the calls that are due, and the owner tidies in its own time, unless memory is short. The same two runs then refused nobody.

The second was not reached. A round would have to remember whom it has found, or skip the calls that are stuck behind a holder which waits for nothing. Both change how soon a cycle is found.

**Cost.** The memory of a very large transaction comes back later at a busy owner.

**Test.** `TestBystandersDoNotTidyUpAfterAHugeTransaction` passes, and `TestCallsThatOnlyWaitForOneHugeTransactionAddNoWorkToEachRound` is expected to fail. Both are in `internal/core/owner/task_test.go`, and count work.

**In the third core.** There are no rounds. An edge is reported once, and a wait that stands costs nothing more: `TestStandingWaitersCostNothingAndAHandOverOneEdge` in `internal/core/deadlock`, and `TestStandingWaitersCostNoWork` in `internal/core/locktable`. The run on a one-core node has not been repeated.
