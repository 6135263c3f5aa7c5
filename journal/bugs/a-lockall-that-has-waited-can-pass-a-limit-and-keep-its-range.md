# A LockAll that has waited can pass a limit and keep its range

Ids: none (found later). State: open.

**Found by** the simulator, in seed 2295 at b8e01445.

**How it showed.** A `LockAll` got `ErrLimit` for a sharded table, and its coarsened range in another table stayed, against rule 9.4.

**Cause.** Its coarsening part had waited, so it was granted before the other parts were tried again. Only then were the sharded table's keys counted.

**Attempts.** None yet.

**Test.** Only that seed.
