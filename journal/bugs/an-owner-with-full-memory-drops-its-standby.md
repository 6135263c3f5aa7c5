# An owner whose lock memory is quite full drops its standby

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, for every place where a copy is dropped.

**How it showed.** In a test, a release at such an owner dropped the standby. Had the owner then failed, its prepared locks would have been lost. A model-run check then showed that loss on real processes with `--lock-memory 64MiB`. The standby was silent, and transactions that had been admitted before became mirrored.

**Cause.** What is queued for a standby is charged to lock memory, and the stream fails if that has no room.

**Fix.** A stream that answers wait for no longer fails for memory. Once an entry has found no room, heads and images wait until the copy answers, and so do their branches' replies.
A head is the branch's present state, so putting it off takes no memory. An undo and a branch's end are queued even so, since they have freed what they name, and their replies are bounded. So is a verdict.
A candidate likewise fills a slice at a time, or the silent standby's queue would keep its own successor out.

Two other ways there were closed before: [a long queue](a-long-queue-cost-a-shard-its-silent-standby.md), and [a large call](a-call-that-barely-fitted-cost-the-standby.md).

**What failed.** Having each branch pay 320 bytes for its last entries left a bystander too little of its ration, in `TestACallerWithManyClientsLeavesMemoryForOthers`. To keep a failed stream's standby named would have stalled a cluster of two nodes for good.

The first version also put off the head of a branch whose image was being read, and its release was then never answered. The simulator found that (seed 3982 at 300797dc), and `TestABranchThatIsBeingCopiedCanBeReleasedThoughLockMemoryIsFull` shows it.

**Cost.** With full memory, a stream can hold one slice of entries that is not charged, or 128 KiB for a candidate.

**Test.** `TestAnOwnerWhoseLockMemoryIsFullKeepsItsStandby`, `TestWhatWaitsForASilentStandbyTakesNoMemoryThatIsNotThere` and `TestAnOwnerWhoseLockMemoryIsFullReplacesASilentStandby` in `internal/core/owner`.
