# An owner that was out of reach reaped mirrored transactions

Ids: none (found later). State: fixed.

**Found by** the model-run check of standbys from outside, on real processes.

**How it showed.** One node of five heard nothing for 2.1 s, and six durable transactions of live clients were aborted, against rule 26.2. The cluster's lease was the default.
Under `rowlock lease 3s`, a cut of 2 s or a blocked port did the same, and so did a pause of 0.67 s for a client with the shortest lease.

**Cause.** An owner's lease can outlast its clients': it grows to as much as 3 s after any trouble. The owner then took their silence for their death. If it could still send, it even told its standby, which was promoted without them.
Before there were standbys that did no harm, since the clients had given up by then.

**Fix.** A mirrored branch is not reaped while the node's lease has gone 0.4 s without a renewal, nor for a second after such a gap. The coordinators renew only a node whose clients' port they can reach.

**Cost.** If a client dies while its owner is in such trouble, its mirrored locks go up to a second after the owner is back.

**Test.** `TestAnOwnerDoesNotBlameItsOwnAbsenceOnAMirroredTransaction` in `lab/sim/world`.
