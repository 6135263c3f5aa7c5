# A move is slow when thousands of waiting calls name a key that thousands of their transaction's parts have been granted

Ids: none (found later). State: open.

**How it showed.** It was suspected from reading, and a test of the lock table confirmed it. One transaction has 4,000 `LockAll` calls out, each with a granted part for the same key, and 4,000 more calls that name that key and wait for another.
Their shard takes 3 s to move, and stands still meanwhile. The time grows with the product of the two numbers. The import runs beside its node's other work, so other shards are served.

**Cause.** Each provisional part has a record of its own. `Import` plans every waiting call afresh, and both `alreadyHeld` and the search for an obstacle go through all the records of a key. Each call pays the same when it first comes, but then in a step of its own.

**Fix.** It was not tried. Parts could share a counted claim, as revocable grants do in a burst (`locktable/counted.go`). But a part can be contested or pinned and edges to it are soft, and all that is read from its own claim.

**Cost.** None yet.

**Test.** `TestAShardMovesQuicklyThoughWaitingCallsNameAKeyOfThousandsOfParts` in `internal/core/locktable/snapshot_time_test.go`.
