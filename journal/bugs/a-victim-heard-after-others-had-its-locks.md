# A victim behind the public API heard of the deadlock only after others had its locks

Ids: a13. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The victim's connection stalled for a second, within its lease. The winner had its key 0.17 s before it was told, so it had no time to undo. Its trust had ended by then.

**Cause.** Its 0.82 s to undo began when the gateway's client heard of the deadlock, and not when the caller did.

**Fix.** A victim that the gateway holds keeps its locks for the default lease of 1.5 s after its last `KeepAlive`, and at least for 0.82 s. Once a `KeepAlive` shows that its caller is in touch, and is answered with the abort, at most 0.82 s are left. The TypeScript library renews a victim until then. A longer lease is not waited for, since a deadlock must end within 2 s. That guess has since given way to [evidence](a-victim-whose-answers-stall-hears-late.md), wherever the caller gives any.

The first fix counted the 1.5 s from the abort, for every victim. So one that had been told by its call's failure, and needed no `KeepAlive`, kept its locks for 1.5 s where rule 15 allows one. And one that had long been silent held up a cycle for longer than a silent Go client can.

**Cost.** A victim whose `KeepAlive`s stop just as it is aborted holds the others up for 1.5 s, and not 0.82 s. If it has been told by then, that was [a new bug](a-told-victim-whose-keepalives-stop-keeps-its-locks.md).

**Test.** `TestAVictimThatIsNotHeardFromKeepsItsLocksForTheDefaultLease`, `TestAVictimThatGoesOnWithKeepAlivesKeepsItsLocksForASecondAtMost` and `TestAVictimThatSendsNoKeepAliveKeepsItsLocksForASecondAtMost` in `internal/node/gateway/lease_test.go`, and `TestARelayedVictimsTimeToUndoBeginsWhenItIsTold` in `internal/core/holder`.
