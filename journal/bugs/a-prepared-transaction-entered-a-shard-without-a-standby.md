# A prepared transaction could come to depend on a shard without a standby

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code. A test then showed it.

**How it showed.** After `Prepare`, a lock in a new shard was granted though that had no standby. The loss of that one node would have made remains of all the other locks.

**Cause.** The client heeded the owner's word that it had no standby only during `Prepare`.

**Fix.** A new branch is listed, and asked for a lock, only once its standby has it. Meanwhile the call shows the owner what it needs. The first version did not, and the simulator found the hidden wait within 2,000 seeds.

**Cost.** Such a call waits for the standby, and fails with `ErrUnavailable` after 10 s.

**Test.** `TestAPreparedTransactionEntersNoShardWithoutAStandby` in `lab/sim/world`.
