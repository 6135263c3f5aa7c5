# Some steps still grow with one transaction, and stop its shard or client meanwhile

Ids: none (found later). State: open in part.

**Found by** benchmarks and reading, while the third core was built.

**How it shows.** Other calls in that shard wait. A new connection or a move withdraws all of a branch's waits at once, which takes 50 to 70 ms at the 65,536 that it may have. The call after thousands of concurrent ranges takes up to 65 ms. Under a budget of a million, [coarsening takes up to 75 ms](../records.md). A row with very many sharers is searched in one step.
A client goes through all its branches in a shard when it loses the connection, and when the shard goes away or comes back. It also fails all the calls of a rollback at once.

Under limits of millions, some steps look at every key, and can take long enough to cost bystanders their leases. By a model-run reading, those are one call for millions of exact keys, a range that absorbs such a call,
a replacement that absorbs some of the keys that are held in two modes, a rollback to before such a replacement, and the count of a `LockAll` near the exact limit.
[Two other such steps are now bounded](../steps-under-a-raised-budget.md), and so is [a range that absorbs the keys of many calls](two-ranges-stopped-a-node.md).

**Cause.** These steps do not go in slices.

**Fix, for two of them.** A call with over 500,000 exact keys in one table and shard gets `ErrLimit`, at the frame that passes that number (rule 11.3). The documents have always said to keep calls to a few thousand keys under a raised limit.
And the count near the limit goes by records, where it put every key into a map. For 200,000 keys it did 2,202,650 units of work, and now does under 100,000.

These are single timings of a million text keys in `internal/core/held`, on busy cores.

| step | before | now |
| --- | --- | --- |
| one call that upgrades them all, if they came in no order | 3.6 s | refused; 65,536 keys take 0.13 s |
| a range that absorbs half of such a call | 0.24 s | there is no such call |
| the count, of one sharing mode | 1 s | under 1 ms |
| the count, if each is held in two sharing modes | 1.3 to 1.5 s | about the same |
| a range over half of those, at the limit | 0.4 to 1.6 s | the same |
| a replacement over half of those | 0.7 to 3 s | the same |
| a rollback to before that | 0.2 to 0.6 s | the same |

**Cost.** Calls that were quick are refused too, such as a million integers in an empty table under a budget that large. So is one that would have passed such a budget, and coarsened.

**Still open.** The table's last four rows, the steps of the first paragraph, and a grant of up to 500,000 keys. That is no short step, and by the first row can take over a second. A limit of 250,000 was tried, and refused calls that tests on real processes make.
A cap on the limits would bound those rows, but refuse programs that follow the documents.

**Attempts.** The slices of a range that absorbs were weighed for the other steps. They work because what a transaction holds is the same after each slice.
A grant, a replacement and a rollback change that, and a waiter or a promoted standby must see all of the change or none. They need records that are built or dropped out of sight, and then switched in one step.

The grant was profiled, to see whether anything less would do. In an empty table it takes 8 to 17 ms for a million integers, and 46 ms for eight million. Most of that is adding up the keys' sizes, which could be done frame by frame.
That was not built. It would help only the marked test's empty table, since a grant must also check each key against those that others have taken since its frame came.

A client with 50,000 holders in a shard does 350,026 units of work when their connection breaks, in `Holder.shut`. [The slices of `RESUME`](a-client-resumes-all-of-a-shards-transactions-in-one-step.md) do not carry over:
between two of them, a branch that has not been taken back would still stand in the lines of a session that has ended.

**Tests.** `TestACallOfTooManyExactKeysIsRefusedAsSoonAsItHasThem` in `internal/core/owner`, and `TestLargeCountAtTheExactLimitLooksAtFewKeys` in `internal/core/held`, whose naive model also checks the count.
`TestTheGrantOfAHugeCallIsAShortStep` and `TestABreakUnderManyTransactionsIsAShortStep` in `lab/sim` are marked. The first gives the store a larger call than an owner now lets through. `BenchmarkLongestStep` in `internal/core/held`, `BenchmarkManyWaitsOfOneTransaction` in `internal/core/locktable` and `BenchmarkACallAfterThousandsOfRangesAtOnce` in `lab/sim/world` time some of the others.

**The new limit counts more than was first written.** A model-run test found that it counts a key in each mode, and held keys too while an earlier call is out, since the owner must keep those in case that call's end frees them. The step grows with them as well, so rule 11.3 was corrected, and the code was not changed.

**Under [the adaptive budget](../adaptive-budget.md#the-steps-that-it-can-reach),** a transaction can reach the grant of up to 500,000 keys, which takes up to half a second if it upgrades them. A replacement over half of the keys is not made there. [Later figures](../bystanders-of-a-scattered-settlement.md#steps) are 6 to 8 ms for new keys, and 0.2 to 0.3 s for upgrades.

**A huge call is now [drafted frame by frame](../drafts-of-a-huge-call.md),** and its steps take under 5 ms. What the paragraphs above say of its grant holds only where it has lost its drafts, which [that entry lists](../drafts-of-a-huge-call.md#what-is-left).
The likeliest case is a `LockAll` that names hundreds of thousands of keys in two modes each, at 0.2 to 0.35 s. `TestTheGrantOfAHugeCallIsAShortStep` now makes such a call. Its earlier one passes, as a row of `TestLargeCallIsGrantedWithoutALookAtEachKey`.
Under the adaptive budget, a coarsening that keeps gaps takes 4 to 9 ms, or 30 for a huge call, and one that absorbs 9,000 of many weaker keys 4 to 6. `BenchmarkSteps` in `internal/core/owner` times them all.
