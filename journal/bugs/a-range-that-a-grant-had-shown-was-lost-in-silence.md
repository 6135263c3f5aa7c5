# A range that a grant had shown was lost in silence

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A failed call left its coarsened range. A later call, which took no key in that table, showed the range in `Grant.Ranges`. `Prepare` then freed it, as did a cut, and the transaction was not aborted.

**Cause.** A transaction relied only on the shards in which a call had been granted a part. The same reading showed that a range could also be lost between its report and the return of a call that waited elsewhere.

**Fix.** A shard whose range a call shows counts as one that granted it something. If that shard loses the branch meanwhile, it is asked again.

**Cost.** Such a transaction is now aborted when it loses the range.

**Test.** `TestARangeThatAGrantHasShownIsNotLostInSilence` and `TestAGrantShowsNoRangeThatWasLostWhileItsCallWaited` in `lab/sim/world`.
