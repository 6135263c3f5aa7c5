# Some steps still grow with one transaction, and stop its shard or client meanwhile

Ids: none (found later). State: open.

**Found by** benchmarks and reading, while the third core was built.

**How it shows.** Other calls in that shard wait. A new connection or a move withdraws all of a branch's waits at once, which takes 50 to 70 ms at the 65,536 that it may have. The call after thousands of concurrent ranges takes up to 65 ms. Under a budget of a million, [coarsening takes up to 75 ms](../records.md). A row with very many sharers is searched in one step.
A client goes through all its branches in a shard when that goes away, and fails all the calls of a rollback at once.

Under limits of millions, some steps look at every key, and can take long enough to cost bystanders their leases. A model-run check saw a range take 2 to 3 s to absorb a quarter of 4 million keys.
Leaving the unhashing of large records to later slices made that 1.1 s, and was undone: it piled up runs, so that a second range took 10 s under a budget of 100,000. Without it, two ranges over 100,000 text keys in two modes still cost one bystander of 66 its lease. By a model-run reading, these look up each key too: a range or a replacement that absorbs some of the keys that are held in two modes,
a rollback to before such a replacement, one call for millions of exact keys, and the count of a `LockAll` near the exact limit. [Two other such steps are now bounded](../steps-under-a-raised-budget.md).

**Cause.** These steps do not go in slices.

**What a fix needs.** Slices, as a release and a verdict have, and a large scene for each.

**Test.** No test is marked. `BenchmarkLongestStep` in `internal/core/held`, `BenchmarkManyWaitsOfOneTransaction` in `internal/core/locktable` and `BenchmarkACallAfterThousandsOfRangesAtOnce` in `lab/sim/world` time some of them.
