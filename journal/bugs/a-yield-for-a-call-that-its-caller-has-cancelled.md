# A call yields for a waiter that a caller of the public API has cancelled

Ids: none (found later). State: ended by a changed rule, not fixed.

**How it showed.** A caller of the public API cancels a waiting call while its requests are delayed. A call of the holder that begins afterwards, and is stuck, yields for that waiter, against rule 24. Nothing is lost but the work that is done again.

**Cause.** An owner [asks the waiter's client](a-call-yields-for-a-waiter-whose-call-has-failed.md) whether it still waits. Behind the public API that client is a node, which answered from what it had heard. And a call that had just left that node counted as its own proof, however long it had taken to get there.

**Found by** a model-run review of the fix.

**Fix.** The node passes the question on as a ping of HTTP/2, on [the connection of that call](a-dead-connection-kept-a-node-from-vouching-for-a-live-call.md). The answer follows all that the caller has written. It pings twice, since a library may answer ahead of a cancellation that it has yet to write. It then lets the cancelled calls be withdrawn, and only then answers the owner. A call that a node passes on is no longer its own proof.

**What is left.** A caller in HTTP/1, or behind a proxy that answers pings, cannot be asked. No node can keep both rules for it. Take a run in which it cancels and its packets are delayed, and one in which it goes on waiting. It sends nothing on that call's connection in either, and a request on another connection names no calls. So the node sees the same in both. Rule 22 demands a yield in the second, and rule 24 forbids one in the first. The node takes the call to wait, since otherwise all such callers would always wait for settlements. This proves nothing about callers that are changed for the purpose: a new field in which each `KeepAlive` lists its waiting calls would do for those, at up to 100 ms for each yield. The checker of real processes calls in HTTP/1, and so keeps its excuse (`hadReturned`). [Deadlocks have a twin](a-victim-of-a-call-that-its-caller-has-cancelled.md).

**Cost.** A yield for a caller of the public API takes up to one more round trip from the owner to its node, and in HTTP/2 two from there to the caller. Nobody yields for a call in HTTP/2 while its connection is paused, cut off, or behind with its requests.

**Test.** `TestNobodyYieldsForACallThatItsCallerHasCancelled` and `TestNorForANewCallUntilItsCallerHasShownThatItWaits` in `internal/node/gateway/yield_test.go`. `TestNorForOneThatItHasCancelledInHTTP1` shows what is left.

**In the third core.** Rule 24.1: a waiter counts until its owner hears that it is withdrawn. No node asks a caller any more, so such a yield is now allowed in HTTP/2 too. Its three tests are gone.
