# A transaction is aborted for a cycle through a call that a caller of the public API has cancelled

Ids: none (found later). State: fixed, but for two cases that are open.

**Found by** a reader of the fix.

**How it showed.** A caller of the public API cancels a waiting call while its requests are delayed. The holder then asks for a key of that caller, and is the victim of a deadlock, though the two waits never stood together for their callers. That is against rule 13, and costs a retry.

**Cause.** [Each member's client confirms a cycle](a-victim-of-a-call-that-had-returned.md). Behind the public API that client is a node, which answered from what it had heard.

**Fix.** The node holds each confirmation and roll call until it has pinged its caller, [as it does for a yield](a-yield-for-a-call-that-its-caller-has-cancelled.md). A caller that has not answered for the default lease is silent, and is taken to wait, as rule 13 says of any client. The node begins to ping as soon as a transaction both waits and blocks another, so the silences of a cycle's members run together.

**What is left.** The victim's own caller is waited for only 0.2 s, since its time to undo has to fit into rule 12 too.

A caller in HTTP/1, or behind a proxy that answers pings, cannot be asked. It sends the same in a run where its cancellation is delayed as in one where it goes on waiting, and its `KeepAlive` on another connection shows that it is not silent. Rule 12 demands a victim in the second run, and rule 13 forbids one in the first, so no node can keep both. This proves nothing about callers that are changed to list their waiting calls. The checker of real processes calls in HTTP/1, and so keeps its excuse (`possiblyOut`).

**Cost.** A cycle takes two more round trips to each such member's caller, and stands for 1.5 s if one of those does not answer. A transaction that waits and blocks another costs its connection two pings in each round.

**Test.** `TestNobodyIsTheVictimOfACallThatItsCallerHasCancelled` and `TestARingOfCallersThatDoNotAnswerEndsInTimeButNotBeforeTheyAreSilent` in `internal/node/gateway/yield_test.go`. `TestNorOfOneThatItHasCancelledInHTTP1` and `TestNorIsTheCallerItselfTheVictimOfACallThatItHasCancelled` show what is left.
