# Old copies do not wait for a keeper that had left when they were made

Ids: none (found later). State: open in part.

**Found by** a model-run check from outside.

**How it showed.** Seven nodes were stopped one at a time, their folders were copied, and they started again. After a power loss three returned on their copies, and started alone, though four keepers had good folders. A setting was gone, and fences fell.

**Cause.** A start waits only for the keepers that its folders list and have not given up. Every keeper that was told to stop left the list, so the copies listed three.

**What is fixed.** Such a keeper stays listed again, unless too few would run without it. So a cluster that has just shrunk can wait for its last node after a full stop, for a minute or until that is given up.

**Why it is open.** The list still shrinks when too few would run, and when a keeper is silent for a minute or is given up. Four nodes now pass that check, but seven still end with a list of three, and fail it. If every keeper that is left then returns on a copy from that time, they start without the rest.
No fix has been built. A list that never shrinks by itself would close the first two cases, but a cluster that has lost half of its nodes could then save nothing until an operator acts.

**Test.** `TestWhomAStewardChooses` has what is fixed, and `TestAPlannedStopOfManyKeepersLeavesThemListed` the rest. Both are in `internal/cluster/membership`.
