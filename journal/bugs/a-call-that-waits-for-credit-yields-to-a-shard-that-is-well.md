# A call that waits for credit yields to a shard that is well

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In the simulator's seed 7005100380 a call had not left its client after 0.13 s, while that link carried many other requests and their answers. Someone waited for a lock of its transaction, and the call failed with `ErrYield`, saying that its shard does not answer. `Run` tries again, so only time is lost.

**Cause.** A call counts as unanswered after 100 ms without a word (`unanswered` in `holder/yield.go`). `dueSince` leaves out the time in which answers to earlier requests were still coming, and the wait for the link's window, but not the wait for credit.

**Fix.** For a call that waits for credit, the 100 ms count from when the owner last showed that it had read a request of that link, or from the end of a pause that it has asked for. So such a call still yields to an owner that stops. The simulator found the bug.

**Cost.** A holder no longer yields while an overloaded owner that answers keeps its call waiting for credit. That wait has its own bound: after 0.5 s the call is sent or refused, and after 0.1 s while the link sheds load (`holder/overload.go`).

**Test.** `TestACallThatWaitsForCreditDoesNotYieldToAnOwnerThatIsWell` and `TestACallThatWaitsForCreditYieldsToAnOwnerThatHasStopped` in `lab/sim/world/yield_test.go`.
