# A node that was half a second late made `rowlock recover` fail

Ids: none (found later). State: fixed.

**Found by** CI, where `TestARecoveryWithTheKeepersQuorumKeepsTheID` failed once.

**How it showed.** The command said `no answer from` a node that was running, and ended.

**Cause.** It asked each node once, and waited for 0.5 s. That limit is meant for rounds of greetings, which are repeated.
A keeper that was as late counted as silent, so the refusal could also say that the recovery would be forced. `rowlock move-coordinator` had the same limit for its newcomer.

**Fix.** A command waits 3 s for each node that it names. A recovery asks once more, and for as long, each silent node whose word it may need and that is not named as stopped.

**Cost.** Each of a recovery's surveys takes 3 s longer if such a node neither answers nor refuses the connection.

**Test.** `TestARecoveryWaitsForANodeThatIsASecondLate` in `internal/node`.
