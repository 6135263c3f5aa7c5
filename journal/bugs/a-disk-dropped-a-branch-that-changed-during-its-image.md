# A disk dropped a prepared branch that changed while its image was read

Ids: none (found later). State: fixed.

**Found by** the simulator, in one of about 400,000 seeds.

**How it showed.** After a power cut, a shard opened without a prepared transaction's locks, and rivals could have them. Nothing said that they were lost.

**Cause.** A branch enters a log as a head, an image in slices, and a last head that says that it is mirrored. A `PREPARE` in the meantime queued one more head behind the image. Like any that is made during an image, that did not say so.
A disk takes such a head for the end of the branch. It dropped the branch, ignored all that followed, and acknowledged it.

That needs a branch whose image takes several slices, a log that is beginning, and a `PREPARE` that changes something. A prepared settlement that locks in a further shard just after a failover would do.

**Fix.** No head is queued for a log during an image. The last one has all that it would have said.

**Cost.** None.

**Test.** `TestPreparedLocksOutliveAPowerCutThoughTheirBranchChangedOnItsWayIntoALog` in `lab/sim/world`.
