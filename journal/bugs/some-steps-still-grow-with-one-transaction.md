# Some steps still grow with one transaction, and stop its shard or client meanwhile

Ids: none (found later). State: open.

**Found by** benchmarks and reading, while the third core was built.

**How it shows.** Other calls in that shard wait. A new connection or a move withdraws all of a branch's waits at once, which takes 50 to 70 ms at the 65,536 that it may have. The call after thousands of concurrent ranges takes up to 65 ms. Under a budget of a million, [coarsening takes up to 75 ms](../records.md). A row with very many sharers is searched in one step.
A client goes through all its branches in a shard when that goes away, and fails all the calls of a rollback at once.

Under limits of millions, some steps look at every key, and can take long enough to cost bystanders their leases. By a model-run reading, those are one call for millions of exact keys, a range that absorbs such a call,
a replacement that absorbs some of the keys that are held in two modes, a rollback to before such a replacement, and the count of a `LockAll` near the exact limit.
[Two other such steps are now bounded](../steps-under-a-raised-budget.md), and so is [a range that absorbs the keys of many calls](two-ranges-stopped-a-node.md).

**Cause.** These steps do not go in slices.

**Attempts.** The slices of a range that absorbs were weighed for the other steps. They work because what a transaction holds is the same after each slice.
A grant, a replacement and a rollback change that, and a waiter or a promoted standby must see all of the change or none. They need records that are built or dropped out of sight, and then switched in one step.

**Test.** `TestTheGrantOfAHugeCallIsAShortStep` in `lab/sim` is marked. `BenchmarkLongestStep` in `internal/core/held`, `BenchmarkManyWaitsOfOneTransaction` in `internal/core/locktable` and `BenchmarkACallAfterThousandsOfRangesAtOnce` in `lab/sim/world` time some of the others.
