# A victim that has been told, and whose KeepAlives stop, keeps its locks for 1.5 s

Ids: none (found later). State: open.

**How it showed.** A caller of the public API sent a `KeepAlive`, made a call that failed with the deadlock, and then sent nothing. The winner had its key 1.50 s later, and rule 15 allows 1 s. A caller that sends its next `KeepAlive` more than 0.18 s after the abort passes the second too. One that sends them every 100 ms until `Release`, as the guide asks, does not. The TypeScript library of 0.1.0 stops them, so it meets this if it takes over a second to release.

**Cause.** [The fix](a-victim-heard-after-others-had-its-locks.md) for victims whose connection stalls gives 1.5 s from the last `KeepAlive`. The node sees the same silence from a victim that has read the abort as from one that has not.

**Fix.** None is possible from what callers send: rule 15 asks for at most 1 s in one case and for the whole lease in the other. The node would have to learn that its answer has arrived, as by a ping of HTTP/2 behind it, which Go's server does not offer to a handler and a proxy would answer itself. That was not tried. The first fix stays. Without it a victim can lose its locks before it knows, and with it the winner waits half a second more.

**Cost.** None yet.

**Test.** `TestAVictimWhoseKeepAlivesStopKeepsItsLocksForASecondAtMost` in `internal/node/gateway/lease_test.go`.
