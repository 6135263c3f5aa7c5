# A client that fills lock memory with small transactions locks everyone out

Ids: a14. State: open.

**How it showed.** A program forgot `Release`, and its client went on renewing. Once it had filled the node's lock memory, another caller's transaction of one key got `ErrLimit`.

**Cause.** Near its limit a node ranks transactions by their size alone, so many small ones can take all that is kept for short ones.

**Fix.** The case that was seen is mended: above 92% of the lock memory, a client with 1,024 transactions at the node is refused new ones. It is still open for a caller that goes on to grow those transactions, or that uses many clients. That needs the bytes of each caller to be counted in the lock table, and its growth refused, which was not tried.

**Cost.** A client with over 1,024 open transactions gets `ErrLimit` at 92% of the lock memory, and not at 96%.

**Test.** `TestAClientThatLeaksTransactionsLeavesMemoryForOthers` passes, and `TestAClientThatGrowsManySmallTransactionsLeavesMemoryForOthers` shows the rest, in `internal/core/owner/memory_share_test.go`.
