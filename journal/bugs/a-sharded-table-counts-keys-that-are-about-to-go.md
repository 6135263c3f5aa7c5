# A sharded table counts keys that are about to go against its limit

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the journal.

**How it showed.** [The simulator's oracle](../the-oracle-of-the-third-core.md) allowed `ErrLimit` for the keys of a failed call whose shard is away, and for a `LockTable` that is about to be refused, against rules 9.4 and 9.6.
It also allowed a key to drop out of the weight when one of two calls for it is undone, against rule 14.2.

**Cause.** There were three.

1. The client's count of a sharded table took in the keys that it was giving back, and stopped waiting for those once their shard was away.
2. That count left out the keys of calls that had yet to be admitted, but not their `LockTable`.
3. A range that absorbed a key's weaker record got no weight for it while a stronger record counted the key. That one could then be undone.

**Fix.** A call that fits only without keys that are being given back waits for their shards, as for one that it names. To leave them out would pass rule 9.2 while that shard still has them.
A `LockTable` counts only once it is admitted. A range stands for each key whose record it absorbs, if what is left of the key can go while the range stays. The oracle's three allowances have gone.
It had none left for a range that is recorded as an earlier call's, which [displacing](../admitting-calls-at-a-limit.md) had ended.

**Cost.** Such a call waits for a shard that it does not name, or gets `ErrUnavailable` under rule 18.7. A key that is exclusive inside a range which has absorbed its weaker lock weighs two, as it does if the range comes first (rule 14.3).

**Tests.** `TestACallIsNotRefusedForTheKeysOfAFailedCallWhoseShardIsAway`, `TestACallIsNotRefusedForALockTableThatWillBe`, `TestKeysThatARangeHasAbsorbedStillWeighOnceAnEarlierUpgradeHasFailed` and `TestKeysThatARangeHasAbsorbedStillWeighOnceTheirUpgradeIsUndone` in `lab/sim/world`.
