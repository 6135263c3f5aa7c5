# A failover undid a Prepare that its client had left, and the locks stayed

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 500018883 at 5e0a0a26. Seed 410048661 at c2e9708a looks the same.

**How it showed.** An `Attach` overtook a `Prepare`, and failed since one shard was not prepared. That shard's locks then stayed for the first client's whole lease, against rule 27.8.

**Cause.** The owner had prepared the branch, and its standby had not yet heard of that. The owner let the `Attach` take it, or let its client leave it, and answered that client's `RELEASE` at once.
The promoted standby then had a plain branch, which only its own client can end. That client had forgotten it.

**Fix.** Until the standby has a branch's first `PREPARE`, an `Attach` must ask again, and a `RELEASE` that leaves the branch is not answered. So the client repeats that at the next owner.

**Cost.** Such a `Release` waits for the standby, as that of any mirrored transaction does.

**Test.** `TestAPrepareThatAFailoverUndoesLeavesNoLocksThoughAnAttachOvertookIt` in `lab/sim/world` has both ways.
