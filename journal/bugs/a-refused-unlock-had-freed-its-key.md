# An Unlock that was refused had freed its key

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A prepared transaction called a new shard whose owner was full, while its `Unlock` was out at another. The `Unlock` got `ErrLimit`, which says that nothing has changed. A rival was granted the key, and `Validate` passed. That happened in 43 of 100 rounds, with no fault.

**Cause.** A refused PREPARE failed every call of its transaction, even those that were being carried out.

**Fix.** It fails only `Prepare`, `Attach`, and the calls for locks that wait for it.

**Cost.** None.

**Test.** `TestANewShardWithNoRoomRefusesOnlyTheCallsThatNeedIt` in `lab/sim/world`.
