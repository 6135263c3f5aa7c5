# A full owner lists no release behind a silent standby

Ids: none (found later). State: open in part.

**Found by** a model-run check from outside.

**How it showed.** Behind a silent standby, 10,000 small durable transactions filled an owner's lock memory. A key that was released then stayed locked for as long as the cut lasted, against rule 26.9.

**Cause.** A full owner puts off the head that ends a branch's mirroring, and only a queued head was considered for [the list of ended branches](../ending-through-the-record.md).

**Fix.** A head that is put off is noted too, and is queued once somebody waits for its branch. To list it without queuing it is unsafe: a copy that has all that was queued would keep the branch.
Each look also covers the latest 128 ends, so a release does not wait for a round of all earlier ones. The same check now took 18 ms. [A waiter that comes later still can](a-late-waiter-is-slow-amid-thousands-of-releases.md).

**Cost.** Up to 64 heads for a shard beyond lock memory, and an uncharged note of about 60 bytes for each end that is put off.

**Test.** `TestAReleaseThatOthersWaitForPassesASilentStandbyThoughLockMemoryIsFull` in `internal/core/owner`. It also fails if the head is not queued.

**Still open.** On real processes, a second model-run check saw the same scene fail in three runs of four, while the releasing client dialled again and again. By its reading, `oweFor` refuses that link, RESUME drops its debts, and `mayWant` lists only branches that have one. No marked test shows that yet.
