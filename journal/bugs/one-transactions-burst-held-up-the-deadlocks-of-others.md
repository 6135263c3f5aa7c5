# One transaction's burst of calls kept the deadlocks of its client's other transactions from being broken

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A transaction made 20,000 calls at once, at an owner that took 0.2 ms for each. Another transaction of the same client was on a cycle across two nodes. That cycle stood for 4 s, and beside 50,000 calls for 10 s.

**Cause.** What did not fit the link's window waited in one line. The cycle's probes and its victim's release stood behind the whole burst. Before there was a window they stood behind it in the socket.

**Fix.** A transaction's first 16 waiting requests stand in one line, and the rest in a second. The lines take turns, and nothing in the second passes an older request, so each transaction's requests keep their order. The cycle now takes 0.8 s beside a burst of any size.

**Cost.** Requests of different transactions of one client can reach an owner in another order than they were made, while the window is full.

**Test.** `TestManyCallsAtOnceHoldUpNoDeadlockOfTheirClientsOtherTransactions` in `lab/sim/world/window_test.go`. `TestRequestsThatPassOthersKeepTheirTransactionsOrderAndTakeBackNoCredit` in `internal/core/holder/window_test.go` guards the fix itself.
