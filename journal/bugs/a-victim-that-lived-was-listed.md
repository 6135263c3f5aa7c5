# The list of deadlocks named a victim that was never aborted

Ids: k15. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** `rowlock deadlocks` and the console showed a transaction as a victim although it had outgrown the verdict and lived. That cycle was counted twice, too.

**Cause.** An owner remembered and counted a deadlock when it sent the verdict, which the client may refuse or never hear.

**Fix.** A client that refuses a verdict says so, and the owner drops the entry. It does the same when the call is asked again on a new connection. The deadlock is counted when the victim's record goes.

**Cost.** One more message for each refused verdict: a `PROBE` with an id and no probe, which 0.1.0 ignores. The entry is shown for that round trip, and stays if a break loses that message.

**Test.** `TestOnlyDeadlocksThatHadAVictimAreListed` in `lab/sim/world/victim_test.go`.
