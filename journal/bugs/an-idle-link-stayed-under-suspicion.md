# An idle link whose last replies were late was taken for away

Ids: none (found later). State: fixed.

**Found by** the simulator: seed 20099740 at `3876f1c5`.

**How it showed.** Over a second after a partition, a cancelled call returned just before its key was freed.

**Cause.** Only a prompt reply clears a link that has been silent. The late replies had renewed its lease, so no renewal was sent, and nothing else was. A cancelled call does not wait for a shard that is away.

**Fix.** When a silent link has answered all that it was sent, it is pinged at once.

**Test.** `TestAnIdleConnectionWhoseLastRepliesWereLateIsNotTakenForAway` in `lab/sim/world`.
