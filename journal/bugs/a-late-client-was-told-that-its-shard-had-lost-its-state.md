# A client that came late after a move was told that its shard had lost its state

Ids: none (found later). State: fixed.

**How it showed.** In a rolling restart on separate machines, one transaction of 5.4 million was aborted with "shard 0 lost its state". No shard is known to have. Some generators were up to 0.8 s late at that time.

**Cause.** After a move a client needs about five steps to reach the next owner, and its lease runs meanwhile. In a model-run rolling restart of nine nodes, single pauses of 0.7 s aborted none of 300,000 transactions.
With generators that ran for only 10 ms in every 0.4 s, 45 of 108,000 were aborted, and the one that was read had come 0.45 s too late. So that is the likely cause, though it cannot be proved for the first case.

**Fix.** If the lease had run out by the client's clock, the error says so, and by how much. Such a client is still aborted: a longer lease for every move would take a dead client's cycles past 2 s. `WithLease` avoids it.

**Cost.** None.

**Test.** `TestTheErrorForMissingLocksSaysWhetherTheLeaseHadRunOut` in `internal/core/holder`.
