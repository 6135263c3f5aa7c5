# A victim whose answers alone stalled heard of the deadlock after others had its locks

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A victim's `KeepAlive` reached the node, and the answers were held up. The winner had its key after 0.92 s, before it had been told. Its trust had ended by then.

**Cause.** The node took a `KeepAlive` that it answered with the abort as the moment at which the caller was told, and did not know whether the answer had arrived. Likewise it took a transaction that had sent no `KeepAlive` in the last 0.7 s to be told by the failure of its call.

**Fix.** A victim keeps its locks for 1.5 s after its last request of any kind, unless there is evidence that it knows (`internal/node/gateway/victim.go`). A caller that begins with `acknowledges` gives that in a `KeepAlive`, as the TypeScript library and the lab's audit do. Any other caller that speaks HTTP/2 straight to the node gives it by answering a ping that follows the news. For [the rest](a-victim-that-does-not-acknowledge-is-guessed-at.md) no fix is possible.

**Cost.** `BeginRequest.acknowledges` and `KeepAliveRequest.acknowledged` are new, and 0.1.0 ignores them. A victim that does not release holds the winner up for two round trips more, or until its acknowledgement. Behind a proxy of HTTP/2 that sets none of the usual headers, the proxy's answer is taken for the caller's, so a caller there that does not acknowledge has 0.82 s from the abort, as in 0.1.0.

**Test.** `TestAVictimWhoseAnswersStallKeepsItsLocksForTheDefaultLease`, `TestAVictimThatHasSentNoKeepAliveKeepsItsLocksUntilItKnows`, `TestAVictimBehindAProxyKeepsItsLocksUntilItKnows` and `TestAVictimThatAcknowledgesInHTTP1KeepsItsLocksUntilItKnowsAndASecondAtMostAfter` in `internal/node/gateway/lease_test.go`.
