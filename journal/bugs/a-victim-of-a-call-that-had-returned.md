# A transaction is aborted for a cycle through a call that had already returned

Ids: k4, o13. State: open.

**How it showed.** A's waiting call timed out during a break of 0.6 s, or was failed by a `RollbackTo` whose packet was late. After that call had returned, B began to wait for A in the same shard, and was aborted. The two waits never stood together for their callers, which breaks rule 13. It costs a retry.

**Cause.** An owner breaks a cycle of two within one shard without asking either client (`breakPairs` in `owner/probe.go`), and a sweep does the same. Both take a waiting call for live until its withdrawal arrives. `forgetAbove` in `holder/request.go` fails calls before any owner has been told. The simulator cannot see it, because it reads cycles off the owners.

**Fix.** Not reached. The owner could take its shortcut only if it has heard from the other client lately, and otherwise leave the cycle to probes, which pass through the client. A rollback could let its calls return only once it has been answered. One part cannot be fixed: a call must return promptly when its context ends, and the news of that takes one message to arrive. Any verdict rests on what was true one message ago.

**Cost.** None yet.

**Test.** `TestNobodyIsTheVictimOfACallThatHasReturned` and `TestACallThatARollbackHasFailedIsOnNoCycle` in `lab/sim/world/withdraw_test.go`.
