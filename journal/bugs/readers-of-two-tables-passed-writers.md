# Readers that held nothing passed writers, if their `LockAll` had two parts in one shard

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 13 writers and 3 readers all made the same `LockAll` on two sharded tables, and no other call. A writer was not granted in 60 s, while the readers had over 1,300 grants.
It depended on how the keys hashed.

**Cause.** The first part of a first call keeps its turn, and that is all that puts such calls in order. But if a later part came to the same shard, the owner took the transaction
for a holder, and its first part went first too. So readers passed each writer 64 times. In the simulator the longest wait was 4.8 s for some pairs of tables, and 0.6 s for the others.

**Fix.** The owner remembers which call is such a first part. It keeps its turn until the client says that the transaction has another call out, or holds something else.
Among real processes the longest wait is now 1 s. If the first parts do not meet, readers still go first at the others: [that is open](a-lockall-loses-its-count-of-passes.md).

**Cost.** Eight bytes for each transaction in a shard, and a field in the snapshot, which a node of 0.1.0 ignores.

**Test.** `TestWritersDoNotStarveAmongReadersThatMakeTheSameLockAll` in `lab/sim/world/fair_test.go`.
