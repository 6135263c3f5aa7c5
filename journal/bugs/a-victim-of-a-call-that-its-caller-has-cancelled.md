# A transaction is aborted for a cycle through a call that a caller of the public API has cancelled

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run review of the fix.

**How it shows.** A caller of the public API cancels a waiting call while its requests are delayed. The holder then asks for a key of that caller, and one of them is the victim of a deadlock, though the two waits never stood together for their callers. That is against rule 13, and costs a retry.

**Cause.** [Each member's client confirms a cycle](a-victim-of-a-call-that-had-returned.md). Behind the public API that client is a node, which answers from what it has heard. The checker of real processes excuses this case (`possiblyOut`).

**What was tried.** The node held each confirmation and roll call until it had pinged its caller twice, [as it does for a yield](a-yield-for-a-call-that-its-caller-has-cancelled.md). A caller that had not answered for 1.5 s was taken for silent, and so to wait. If that one was the victim, it kept its locks only while it might trust them, since its time to undo would not have fitted into 2 s as well. Field 304 of the link's requests told owners to send such a node no verdict before its roll call was answered.

**Why it failed.** It ended this bug in HTTP/2, but [healthy callers that were far away or busy](a-cycle-of-distant-callers-takes-over-2-s.md) then had cycles of up to 3.4 s, and victims with no time to undo. That needed no fault, and was worse than a needless retry. So it was undone, and the field is reserved.

Asking all members at once would not be enough. One ping does not do, since a library may answer it ahead of a cancellation that it has yet to write. With a round trip of 0.8 s two take 1.6 s, and the closing call and the news of the abort take another 0.8 s. A node could ask only those callers that it has measured to be near. That would mend the bug for them alone, and has not been tried.

A caller in HTTP/1, or behind a proxy that answers pings, cannot be asked at all. It sends the same in a run where its cancellation is delayed as in one where it goes on waiting, and its `KeepAlive` on another connection shows that it is not silent. Rule 12 demands a victim in the second run, and rule 13 forbids one in the first, so no node can keep both. This proves nothing about callers that are changed to list their waiting calls.

**Test.** `TestNobodyIsTheVictimOfACallThatItsCallerHasCancelled`, `TestNorOfOneThatItHasCancelledInHTTP1`, `TestNorIsTheCallerItselfTheVictimOfACallThatItHasCancelled` and `TestNobodyIsTheVictimOfACancelledCallThoughAnotherIsOnADeadConnection` in `internal/node/gateway/yield_test.go`.

**In the third core.** Rule 13.2: a call counts as waiting until its owner hears that it is withdrawn. Such a victim is now allowed, for callers in Go too. Its four tests are gone. `TestACallThatHasReturnedIsOnNoCycleOnceItsOwnerHasHeard` holds what is still promised.
