# A waiter that a range stops makes nobody yield for its other keys

Ids: none (found later). State: fixed.

**Found by** [a model-run review](../checking-the-ported-tests.md) of the third core.

**How it showed.** A call wants one key inside a writing range that another holds, and one of a transaction that may yield and is stuck. That one does not yield until the range has gone, and the call then waits for the yield. That falls short of rule 22.1.

**Cause.** Such a call indexes none of its keys outside the range, so no holder of those is found to be wanted.

**Fix.** They are now in [a hash set](../long-queues.md#a-crowd), which bystanders never search. In the tree they had [cost too much](../queues-by-age.md#costs): a bystander took 4.8 µs in place of 1.9, and joining a pile of 50,000 took 53 µs in place of 6.
A holder of a range, which no hash can serve, looks through only the oldest 65,536 such keys of its table. It hears of a later call when that is next looked at.
[An index that is filled on demand](../hot-keys-far-away.md#what-a-wait-costs) has since replaced that set.

**Test.** `TestAHolderYieldsForACallThatARangeStopsToo` in `lab/sim/world`. `TestRandomStepsKeepTheRules` no longer makes an exception for such a call.
