# A hung database drains the ledger's other pools

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it shows.** While one database hangs, work that needs only another gets no connection until callers' deadlines pass.

**Cause.** An attempt [keeps its connections](the-ledgers-payments-starved-their-pool.md) while it waits for the hung database. Its prepared parts keep their rows locked too.

**Attempt.** Attempts on each pair of servers were limited to one less than a pool. That passed the test's first case. It failed the second, where work on the healthy server alone fills the pool by waiting for a prepared part's rows, as payments to a busy account would. It was not kept.
A second attempt gave up a commit, with its connections, after 2 s. That passed both cases. But a healthy commit of 2.5 s then failed, as it would at every attempt, and a `Read` that waits for a prepared part's row takes its connection outside any commit. It was not kept either.

**Test.** `TestAHungDatabaseLeavesConnectionsForWorkOnTheOther` in `examples/ledger/ledger_test.go`.
