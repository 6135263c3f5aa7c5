# A transaction is aborted for a cycle through a call that a caller of the public API has cancelled

Ids: none (found later). State: fixed, but for one case that is open.

**Found by** a reader of the fix.

**How it showed.** A caller of the public API cancels a waiting call while its requests are delayed. The holder then asks for a key of that caller, and is the victim of a deadlock, though the two waits never stood together for their callers. That is against rule 13, and costs a retry.

**Cause.** [Each member's client confirms a cycle](a-victim-of-a-call-that-had-returned.md). Behind the public API that client is a node, which answered from what it had heard.

**Fix.** The node holds each confirmation and roll call until it has pinged its caller, [as it does for a yield](a-yield-for-a-call-that-its-caller-has-cancelled.md). A caller that has not answered for the default lease is silent, and is taken to wait, as rule 13 says of any client. The node begins to ping as soon as a transaction both waits and blocks another, and again when a search passes through it, so the silences of a cycle's members run together. Without the second they could begin a round apart, and a ring took up to 1.75 s.

The victim's own caller is asked too, so a sweep sends no verdict to such a node before its roll call is answered (`relayed` in the link's requests). A victim whose caller was silent would then hold its locks for 2.3 s, with its time to undo. So it keeps them only for as long as it may trust them, unless it has been heard on another connection.

**What is left.** A caller in HTTP/1, or behind a proxy that answers pings, cannot be asked. It sends the same in a run where its cancellation is delayed as in one where it goes on waiting, and its `KeepAlive` on another connection shows that it is not silent. Rule 12 demands a victim in the second run, and rule 13 forbids one in the first, so no node can keep both. This proves nothing about callers that are changed to list their waiting calls. The checker of real processes calls in HTTP/1, and so keeps its excuse (`possiblyOut`).

**Cost.** A cycle takes two or three more round trips to each such member's caller, which is [too long if they are far away](a-cycle-of-distant-callers-takes-over-2-s.md), and stands for 1.5 s if one of those does not answer. A transaction that waits and blocks another costs its connection a ping in each round, and at most one for each search that passes. A victim whose caller comes back just after those 1.5 s has little or no time to undo. If that caller is heard but does not hear, the winner waits until its trust ends, up to 0.5 s after the abort at the default. Where a victim's link is overloaded, its verdict waits for an answer on that link. An owner of 0.1.0 does not ask for a cycle of two or in a sweep.

**Test.** `TestNobodyIsTheVictimOfACallThatItsCallerHasCancelled`, `TestNorIsTheCallerItselfTheVictimOfACallThatItHasCancelled`, `TestTheWinnerHasItsKeyInTimeThoughTheVictimsCallerDoesNotAnswer` and `TestARingOfCallersThatDoNotAnswerEndsInTimeButNotBeforeTheyAreSilent` in `internal/node/gateway/yield_test.go`. `TestNorOfOneThatItHasCancelledInHTTP1` shows what is left.
