# A large transaction was refused for the load that it made itself, at every attempt

Ids: c10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A settlement with sixteen workers, or one `LockAll` of 8,192 parts, was alone in a cluster of slow owners. Every attempt failed with `ErrUnavailable`.

**Cause.** A call was refused once a part had waited half a second for credit at an overloaded owner, even if only its own parts were ahead of it.

**Fix.** A transaction whose locked keys and unanswered parts come to 1,000 is not refused. Its parts are sent once they have waited that long, and the link's window keeps them from delaying renewals.

**Cost.** The client's other calls to that node wait behind those parts.

**Test.** `TestALargeTransactionIsNotRefusedForItsOwnBurst` and `TestALoneCallIsNotRefusedForItsOwnParts` in `lab/sim/world/window_test.go`.
