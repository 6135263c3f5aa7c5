# All the calls that waited for the holder began in one turn, ahead of renewals

Ids: c11. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Five thousand calls of twenty sharded tables began together. For seconds the client read no reply and wrote nothing, and an idle transaction at another node was aborted.

**Cause.** A turn ran all that was in the inbox, however long that took, and wrote only afterwards.

**Fix.** A turn begins calls for a tick's time at most. Replies, ticks and changes of connections pass the calls that are left, which keep their order. That did not save a client whose hundred transactions each locked a table of 4,096 shards, because it searched a transaction's branches for every part and every answer. A transaction with over 64 branches now has an index.

**Cost.** The clock is read once more for each call that begins together with others.

**Test.** `TestRepliesAndTicksDoNotWaitForAllTheCallsInTheInbox` in `internal/client/driver/turn_test.go`, and `TestLargeTableLockSpansManyShards` in `lab/sim/world/large_test.go`.
