# Excusing a transaction's own fences let a stale rival write, and hid a real loss

Ids: none (found later). State: fixed.

**Found by** a model-run test of 35068fe6 on real processes.

**How it showed.** In three ways, none of them in a release.

- T locked a row and rolled back. R locked and released it. T locked it again, replaced it, and read it under its first grant. R's stale read and write then passed, while T held the lock.
- T was killed, and a rival gave its row's key to a row of another shard. T's write got `ErrInvalid`, so `Run` did not retry.
- A client grew by 295 KiB for 30,000 reads, and by 2,888 KiB for 150,000 rollbacks after one read. Before, that was 18 and 1 KiB. A second pass of reads under 20,000 grants took 23.5 s, and 6.5 s before.

**Cause.** cf7cc764 logged each fence that pgfence used, and so every rollback too. A read passed its own removal, and stamped the new row with a fence below the rival's. A write took a refusal's fence for its own, though that could be of another shard.

**Fix.** That commit is undone.

**Cost.** Two false refusals are open again: [of a read](a-read-is-stale-for-its-own-removal.md) and [of a write](a-write-is-stale-after-its-own-increment.md).

**Test.** The exclusive scenes of `TestAGrantThatWasGivenBackOpensNoReplacedRowToAStaleRival` in `pgfence`. The other two ways have no test of their own.

Both false refusals have since [been ended](../a-held-lock-is-never-stale.md).
