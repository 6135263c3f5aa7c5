# An owner with a lossy link dropped its healthy standbys

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside. One node's link dropped 35% of its packets for 5 s, and then went down.

**How it showed.** Up to 21 shards started empty, and a rival was granted the keys of prepared transactions, against rules 26.2 and 27.1.

**Cause.** The owner dropped a standby after 0.3 s of silence, if two renewals of its lease had got through meanwhile. Renewals need only a majority of several connections, so they get through a link on which one connection stalls.
A branch that was mirrored during the silence was also answered without waiting for the standby.

**Fix.** [A silent standby is replaced, and never just dropped](../silent-standbys.md). Every mirrored branch waits for it. The count of renewals is gone.

**Cost.** Rule 26.7 promises less: that file has the argument.

**Test.** `TestASilentStandbyStillTakesOverFromAnOwnerThatFails` in `internal/core/owner`, and `TestPreparedLocksOutliveANodeThatLosesPacketsAndThenFails` in `lab/sim/world`, of whose 60 seeds 22 fail without the fix.
