# A transaction is aborted for a cycle through a call that a caller of the public API has cancelled

Ids: none (found later). State: open.

**Found by** a reader of the fix.

**How it shows.** A caller of the public API cancels a waiting call while its requests are delayed. The holder then asks for a key of that caller, and is the victim of a deadlock, though the two waits never stood together for their callers. That is against rule 13, and costs a retry.

**Cause.** [Each member's client confirms a cycle](a-victim-of-a-call-that-had-returned.md). Behind the public API that client is a node, which answers from what it has heard. The checker of real processes excuses this case (`possiblyOut`).

**What would fix it.** The node could ping its caller first, [as it does for a yield](a-yield-for-a-call-that-its-caller-has-cancelled.md). But a cycle must be broken in 2 s also when a caller does not answer, so the node would have to tell the owners that this one caller is silent, where they now judge whole clients. It has not been tried. In HTTP/1 and behind a proxy there is nobody to ask.

**Test.** `TestNobodyIsTheVictimOfACallThatItsCallerHasCancelled` in `internal/node/gateway/yield_test.go`.
