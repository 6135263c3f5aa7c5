# Some steps still grow with one transaction, and stop its shard or client meanwhile

Ids: none (found later). State: open.

**Found by** benchmarks and reading, while the third core was built.

**How it shows.** Other calls in that shard wait. A new connection or a move withdraws all of a branch's waits at once, which takes 50 to 70 ms at the 65,536 that it may have. The call after thousands of concurrent ranges takes up to 65 ms. Under a budget of a million, [coarsening takes up to 75 ms](../records.md). A row with very many sharers is searched in one step.
A client goes through all its branches in a shard when it loses the connection, and when the shard goes away or comes back. It also fails all the calls of a rollback at once.

Under limits of millions, some steps look at every key, and can take long enough to cost bystanders their leases. By a model-run reading, those are one call for millions of exact keys, a range that absorbs such a call,
a replacement that absorbs some of the keys that are held in two modes, a rollback to before such a replacement, and the count of a `LockAll` near the exact limit.
[Two other such steps are now bounded](../steps-under-a-raised-budget.md), and so is [a range that absorbs the keys of many calls](two-ranges-stopped-a-node.md).

**Cause.** These steps do not go in slices.

**Attempts.** The slices of a range that absorbs were weighed for the other steps. They work because what a transaction holds is the same after each slice.
A grant, a replacement and a rollback change that, and a waiter or a promoted standby must see all of the change or none. They need records that are built or dropped out of sight, and then switched in one step.

The grant was profiled, to see whether anything less would do. In an empty table it takes 8 to 17 ms for a million integers, and 46 ms for eight million. Most of that is adding up the keys' sizes, which could be done frame by frame.
That was not built. It would help only the marked test's empty table, since a grant must also check each key against those that others have taken since its frame came.

A client with 50,000 holders in a shard does 350,026 units of work when their connection breaks, in `Holder.shut`. [The slices of `RESUME`](a-client-resumes-all-of-a-shards-transactions-in-one-step.md) do not carry over:
between two of them, a branch that has not been taken back would still stand in the lines of a session that has ended.

**Test.** `TestTheGrantOfAHugeCallIsAShortStep` and `TestABreakUnderManyTransactionsIsAShortStep` in `lab/sim` are marked. `BenchmarkLongestStep` in `internal/core/held`, `BenchmarkManyWaitsOfOneTransaction` in `internal/core/locktable` and `BenchmarkACallAfterThousandsOfRangesAtOnce` in `lab/sim/world` time some of the others.
