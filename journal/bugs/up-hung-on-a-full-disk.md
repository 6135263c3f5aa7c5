# `rowlock up` hung without a word on a full disk

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** With no room in one node's folder, `rowlock up` printed nothing and never ended, in four runs of four. It used to fail at once.

**Cause.** Since [an earlier fix](two-inits-at-once-founded-two-clusters.md), the first write of an `init` is a claim. Its failure was not marked as a refusal, so the command tried again for ever.

**Fix.** A claim or a reservation whose write has failed is a refusal. One whose write is only slow is not.

**Cost.** None.

**Test.** `TestWhatAPartysDiskDoesToAnInit` in `internal/cluster/coordinator/plans_test.go`.
