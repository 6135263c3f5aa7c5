# A move was slow when thousands of waiting calls named a key that thousands of their transaction's parts had been granted

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A model-run review of the code suspected it, and a test of the lock table confirmed it. One transaction has 4,000 `LockAll` calls out, each with a granted part for the same key, and 4,000 more calls that name that key and wait for another.
Their shard takes 3 s to move, and stands still meanwhile. The time grows with the product of the two numbers. The import runs beside its node's other work, so other shards are served.

**Cause.** Each provisional part has a record of its own. `Import` plans every waiting call afresh, and both `alreadyHeld` and the search for an obstacle go through all the records of a key. Each call pays the same when it first comes, but then in a step of its own.

**Fix.** To any call but its own, such a record says only that the transaction has that key in that mode. So while `Import` plans the calls, it leaves just one of them in the index, and puts the others back afterwards (`locktable/repeats.go`). That move now takes 46 ms.
To let parts share a counted claim was rejected: a part can be contested or pinned and edges to it are soft, and all that is read from its own claim.

**Cost.** An import goes once more through the unsettled records of a transaction that has some key twice. The snapshot is unchanged.

**Test.** `TestAShardMovesQuicklyThoughWaitingCallsNameAKeyOfThousandsOfParts` in `internal/core/locktable/snapshot_time_test.go`.
