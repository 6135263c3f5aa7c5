# A cycle through a transaction stands until its owner has read that transaction's burst of calls

Ids: none (found later). State: open.

**How it showed.** A transaction made 20,000 calls at once, at an owner that took 0.2 ms for each. It was also on a cycle across two nodes, which stood for 4 s.

**Cause.** A transaction's requests to one node keep their order, so its probes, and its release if it is the victim, wait behind its own calls. Bursts by very many transactions, each of 16 requests or fewer, hold up other transactions in the same way.

**Fix.** It was not tried. A probe could pass if the call that it follows has left already. A release could pass if the transaction's waiting requests were dropped with it.

**Cost.** None.

**Test.** `TestManyCallsAtOnceHoldUpNoDeadlockOfTheirOwnTransaction` in `lab/sim/world/window_test.go`.
