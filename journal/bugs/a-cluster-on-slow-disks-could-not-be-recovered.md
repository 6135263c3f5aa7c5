# A cluster on slow disks could be founded, but not recovered

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Each `fsync` took 1.1 s. The cluster served, but every `rowlock recover` was refused because the new coordinator's disk was slow.

**Cause.** [An earlier fix](a-recovery-that-had-failed-took-effect-later.md) gave each node 2 s to save its word, and a write has two syncs. A claim and a first checkpoint get 5 s.

**Fix.** All three have one limit, of 5 s.

**Cost.** The reservations may take 6 s in place of 3 s, and last 11 s in place of 8 s. That is how long a failed recovery can hold up the next.

**Test.** `TestADiskThatIsQuickEnoughForAnInitIsSoForARecovery` in `internal/node/bootstrap/claim_test.go`.

**Since then.** The [keepers](../keepers.md) have replaced the reservations. Every round of a plan has those 5 s: see `TestWhatAPartysDiskDoesToAnInit` in `internal/cluster/coordinator/plans_test.go`.
