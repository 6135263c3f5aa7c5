# A client that filled lock memory with small transactions locked everyone out

Ids: a14. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A program forgot `Release`, and its client went on renewing. Once it had filled the node's lock memory, another caller's transaction of one key got `ErrLimit`.

**Cause.** Near its limit a node ranks transactions by their size alone, so many small ones can take all that is kept for short ones.

**Fix.** Above 92% the rest is rationed (`internal/core/owner/ration.go`). What a transaction or a link takes from then on is counted against its client and its caller until it ends. A client is refused once it has as much as is left below 96%, and a caller at three times that. All that is not counted was taken below 92%, so one client leaves about 2% and one caller 1%, however it spreads or recycles its locks. The lock table does the refusing, as it does when memory is full, so a call that adds nothing is still granted. This replaces the first fix, which refused new transactions to a client that had 1,024, and so missed growth and many clients.

At first a shard that moved left these counts behind. Each move then gave the client a new ration, which halved what was left, and after eight moves a transaction of one key was refused again. Now the scarce memory that an arriving shard takes is counted against its transactions, in proportion to their sizes. At first the parts were equal, so a client whose one key had moved together with another's large transaction was refused. A snapshot named no callers at first, so [a caller of many clients still gained by a move](a-caller-of-many-clients-gains-a-ration-by-a-move.md). And a shard is taken in up to 96%, since to refuse it would abort its transactions; with a large transaction of several tables, only up to 80% to 88%.

Replies that a caller's links leave unread could fill the rest too, and have a ration of their own. One limit remains, which [trust.md](../../docs/trust.md#what-is-not-prevented) has: an owner sees all callers of one node's public API as clients of one caller. They are kept apart as clients. At first a busy one could become several, as a Go `Client` does, and three are enough to spend a caller's ration. Each now stays one, so its client's work has one core. A request takes the node some forty times as long as it takes that client.

**Cost.** None below 92%. Above it a lone client gets `ErrLimit` at 94%, and not at 96%. What a transaction rolls back there counts against it until it is released. Watches for yields, and requests that queue behind a large rollback or release, are refused from 92%, and not from 96%: a retry then comes back early, and a link is made anew. So is one whose caller has megabytes of replies unread then.

**Test.** `TestAClientThatLeaksTransactionsLeavesMemoryForOthers`, `TestAClientThatGrowsManySmallTransactionsLeavesMemoryForOthers`, `TestACallerWithManyClientsLeavesMemoryForOthers`, `TestAClientGetsNoNewRationWhenItsShardMoves`, `TestASmallTransactionDoesNotPayForALargeOneThatMovesWithIt` and `TestAClientGainsNothingByFreeingMemoryAndTakingItAgain` in `internal/core/owner/memory_share_test.go`, `TestABusyCallerStaysOneClient` in `internal/node/gateway/callers_test.go`, `TestUnreadRepliesLeaveMemoryForShortTransactions` in `internal/node/server/attack_test.go`, and "filled memory" in `TestNoOffenceHarmsABystander`.
