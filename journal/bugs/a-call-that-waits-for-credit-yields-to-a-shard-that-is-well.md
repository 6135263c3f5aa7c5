# A call that waits for credit yields to a shard that is well

Ids: none (found later). State: open.

**How it showed.** In the simulator's seed 7005100380 a call had not left its client after 0.13 s, while that link carried many other requests and their answers. Someone waited for a lock of its transaction, and the call failed with `ErrYield`, saying that its shard does not answer. `Run` tries again, so only time is lost.

**Cause.** A call counts as unanswered after 100 ms without a word (`unanswered` in `holder/yield.go`). `dueSince` leaves out the time in which answers to earlier requests were still coming, and the wait for the link's window, but not the wait for credit.

**Fix.** It was not reached. That wait could be left out too while the link's answers keep coming. But then holders would no longer yield while an overloaded owner keeps them waiting, and the effect of that must be measured first.

**Cost.** None yet.

**Test.** `TestACallThatWaitsForCreditDoesNotYieldToAnOwnerThatIsWell` in `lab/sim/world/yield_test.go`.
