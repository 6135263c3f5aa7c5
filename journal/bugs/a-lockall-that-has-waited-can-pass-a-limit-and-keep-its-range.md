# A LockAll that has waited can pass a limit and keep its range

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 2295 at b8e01445.

**How it showed.** A `LockAll` got `ErrLimit` for a sharded table, and its coarsened range in another table stayed, against rule 9.4.

**Cause.** The limit was lowered while its coarsening part waited, and it had given back the others. The range was granted first, and the others were then held to the new limit.
All four failing seeds lower a limit. The same happened with shared keys of a whole table, and with both writing modes under a budget that fell to 1.

**Fix.** The answer to each part's first try gives the limit. Once the call goes on to coarsen, its requests carry that, and are not refused for a lower one.
An owner believes that number up to the default limit, or the highest that its shard has given out, so that no client can choose its own.

**Cost.** About four bytes in the answer to each part of a call that spans shards. Such a call can pass a limit that was lowered after it began.
A limit of over 10,000 that is lowered is not kept if the shard also changes owners during that wait, which [is still open](a-lockall-can-lose-the-room-that-it-kept.md).

**Tests.** `TestALockAllThatHasBegunToCoarsenIsNotRefusedForALoweredLimit` in `lab/sim/world`. Seeds 2295, 410026183, 410026975 and 410047455 failed before it, and pass with it.
