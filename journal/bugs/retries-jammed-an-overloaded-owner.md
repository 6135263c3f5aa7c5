# The retries of `Run` jammed an owner that had been overloaded

Ids: none (found later). State: fixed.

**Found by** [a trial of the ledger on separate machines](../a-ledger-that-recovers.md#retries-that-outlast-an-overload), in which millions of calls were refused and repeated.

**How it showed.** In a simulation, four owners that can each carry 2,500 payments a second are offered 1,800, and one has a third of its speed for 2 s. Eight seconds later, 20 a second were done.

**Cause.** A call that an overloaded owner had no credit for was refused like one whose shard is away. So its retry first awaited the shard, with a `PING`, and those need no credit.
Thousands of callers thus kept the owner's queue long, which kept its credit at the least, so that nearly all were refused again.
With `LockAll` there was a second cause. Each refused attempt cost the other owners a grant, an `UNDO` and a release, and so overloaded them too.

**Fix.** Such a retry only backs off. A transaction's first call tries an overloaded owner before the others, if it must stand in line there.

**Cost.** That `LockAll` takes one round trip more. A transaction that is refused a later call repeats its earlier ones sooner, and about twice as often.

**Test.** `TestRetriesDoNotOutlastAnOverload` in `lab/sim/world`.
