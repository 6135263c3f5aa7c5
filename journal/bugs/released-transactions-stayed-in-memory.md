# The client kept released transactions in memory without bound

Ids: s2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A program made concurrent calls in its transactions, some of which timed out. Its heap grew by over 100 bytes for each transaction.

**Cause.** Stale pointers formed a chain from an old transaction to ever newer ones. A transaction's first small arrays kept a call and branches after its lists had outgrown them, and a pooled call kept its parts' requests.

**Fix.** Those arrays are cleared when the lists move, and a call's parts when it is given back.

**Cost.** None that matters.

**Test.** `TestAnOldTransactionKeepsNoLaterOnesInMemory` in `lab/sim/world/garbage_test.go`. It runs in simulated time, since with real sockets the count varied by hundreds from one look to the next.
