# pgfence's floors refused valid increments at every attempt

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** While 10,000 other rows were deleted each second, `Run` never ended if the increment followed a slow statement of its batch, was in a serializable transaction of 3 s, or came 5 s after an `Unlock` of another key. Nor did it after its own 40,000 deletions under `SET CONSTRAINTS ALL IMMEDIATE`.

**Cause.** A fold passed running transactions, and even its own. The serializable search met floors that were newer than its snapshot. The client doubted every grant after any `Unlock` or `RollbackTo`.

**Fix.** A fold leaves what is newer than the oldest running transaction. Floors are read from the snapshot. The client records which calls and keys it has given back, and claims nothing while it is giving some back. [The design](../removed-rows-keep-a-fence.md) is recorded apart.

**Cost.** Removals are kept for as long as a statement in the database runs. A transaction that has asked for `Increment` remembers up to 100,000 unlocked keys. [A part stays open](several-slow-reads-can-make-an-increment-stale.md).

**Test.** `TestRemovalsOfOtherRowsRefuseNoIncrementWhoseLockIsHeld` in `pgfence/removals_test.go`, whose scenes for these four cases failed before.
