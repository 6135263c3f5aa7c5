# A promotion revived the wait of a prepared transaction's dead client

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A healthy transaction got `ErrDeadlock` 0.4 s after its owner was killed, for a cycle through a call that had ended with its client 7 s before: 21 of 21.

**Cause.** When a prepared branch lost its client, the owner withdrew its waits and did not tell the standby.

**Fix.** It does now. Every other place that ends a wait was read too: a grant, an `UNDO` and a takeover stream the waits, and a release or a verdict ends the mirroring, which drops them. A `RESUME` keeps them as shadows. The simulator now fails a promotion that brings back a transaction's waits.

**Cost.** One entry in the stream.

**Test.** `TestAWaitThatEndedWithItsClientsLeaseStaysEndedThroughAFailover` in `lab/sim/world`.
