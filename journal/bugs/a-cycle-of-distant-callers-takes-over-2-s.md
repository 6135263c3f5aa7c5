# A cycle of distant or busy callers of the public API took over 2 s, and its victim had no time to undo

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system. [A fix for cancelled calls](a-victim-of-a-call-that-its-caller-has-cancelled.md) had caused it, and was never released.

**How it showed.** Two healthy callers in HTTP/2 deadlocked across two shards. With a round trip of 300 ms the victim heard after 2.1 to 2.35 s, and with 450 ms after up to 3.4 s, against rule 12. Event loops that were busy in slices of 400 ms had the same effect. From 450 ms on, the victim also had at most 0.22 s to undo, and at times the winner had its key before it knew, against rule 15. Its trust had ended by then, so no key was held twice.

If a victim had lost one connection silently and went on with another, the wait for the first came on top of its time to undo. The winner then had its key after 2.5 s, where it now takes 1 to 1.35 s.

**Cause.** A confirmation waited for two pings at one member after another, and first for the two that were under way. All four had 1.5 s together, so a caller that answered each of them was taken for silent.

**Fix.** That fix was undone. Waiting for one earlier ping in place of two had been tried first, and still took 2.6 s with a round trip of 400 ms. The victim again hears after about one round trip, and has about a second to undo.

**Cost.** A call whose cancellation is on its way can again cause a victim.

**Test.** `TestACycleOfTwoDistantCallersEndsInTime` and `TestADistantVictimHasTimeToUndo` in `internal/node/gateway/yield_test.go`.
