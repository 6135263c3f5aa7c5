# An adaptive budget is large, and falls where coarsening is free or needed

- **Problem.** At a budget of 10,000, a settlement through a secondary index was coarsened into nearly a table lock. A fixed budget of 16M cures that, but twenty such settlements then fill a node and get `ErrLimit`.
- **Options.** Keep 10,000; a fixed 16M; 16M that falls to 10,000 for a run of integers and when memory is short.
- **Choice.** The last, for a table or a cluster that asks. It is to be the default of new clusters once it meets the goals for bystanders and for steps.
- **Deciding number.** Beside 8M and 3M scattered rows, bystanders' p99 is 4.1 ms. With 10,000 they wait for the settlement to end.
- **Status.** It stands, and is off by default. That p99 is 1.5 to 2.6 times the calm one, against a goal of 2, and some steps take over 5 ms. fb8e6204 makes it the default, and was [checked from outside](ranges-and-the-default-checked-from-outside.md). 6ba93be2 takes that back until both goals are met.

*The code of what lost.* Both other options are `--budget`. The attempts on bystanders' p99 are [a patch](figures/bystanders-beside-packing.patch).
This builds on [packed holdings](packed-holdings.md). All checks here were model-run.

## Both defaults

These are single runs of `rowlock bench scattered` on 32 quiet cores: 40,000 short transactions a second, beside settlements that take 27 s.

| keys | budget | bystanders' p50, ms | p99 | the same when calm | the worst second's | peak lock memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| integers | 10,000 | 3,200 | 9,200 | | 9,300 | 87 |
| integers | adaptive | 0.86 | 4.1 | 1.5 | 7.1 | 55 |
| 16 bytes | adaptive | 0.94 | 5.0 | 1.5 | 7.3 | 152 |
| 36 bytes | adaptive | 0.94 | 5.7 | 2.1 | 8.1 | 296 |

The first row had a tenth of the rate, and settlements of 9 s. Its memory is the waiting calls.

Twenty settlements of 8M keys of 16 bytes, in twenty tables of one node with 2 GiB, all finished, in 186 s on three cores. The peak was 1,268 MiB of lock memory and 2,000 MiB of RSS, and nothing was refused.
Bystanders of the tables that were coarsened then waited for up to 104 s, as they would have from the start under 10,000. One coarsening waited for 102 s too, and the others went on meanwhile.

## The rules, and what else was weighed

**A run goes by counts.** The keys are a run if their count and the ranges' widths add up to the width of their bounds. To walk the keys would cost 8M looks when a shuffled block gets its last key.
A longer key or a key inside a range could hide a hole. So a holding remembers in which modes it has had such a key, and keys inside a range count as a break. Every doubt leaves the keys exact, which blocks nobody.

A trial had advised against this case, since a key of 9 bytes sorts between two integers, and a range outlasts a rollback. Both were so under 10,000 too. Without it, 8M contiguous rows would take some 18 MB where they take one.

**Memory is read when the lock table looks at a call, and the answer stays with the call.** If a plan read the memory itself, a waiting call's need could change with nobody looking. Its edges would then lead to other holders than the one that it is parked on, which hides cycles or invents them.
The price is that a call which waits to coarsen still does so if memory has come free.

**The largest go first, with no list of them.** A writer coarsens above 60% if its own size would take memory past 65%. A list across shards would need a mutex, and could not make an idle holder coarsen anyway. With one threshold for all, a transaction of 10,001 keys would lock its table for another's sake.
Records that wait to be freed do not count, or a large release would coarsen everyone for seconds. The standby's figures come with each acknowledgement. They count only once it has the branch, since an idle standby is not asked.

**One call of over 500,000 keys is coarsened.** That is a fourth case, beside the budget, the run and memory. Such a call worked under 10,000, and would otherwise have begun to fail with `ErrLimit` (rule 11.3). It blocks nothing that it did not block before.
The client could send it as several grants. But a waiting call would then hold keys, and calls could be one another's victims (rules 2.3 and 2.6).

**Some replacements are not made** (rule 6.5). Under 10,000 no transaction had more shared keys than that. Now it can have millions, and a range over half of 2M took 4.5 s in one step, since each key leaves the counts by itself.
Slices would need the bound on entries to give way for a while, and dropping whole leaves would still read each key's call. So the holding stays exact while it fits. No program that worked under 10,000 can meet this rule.

**The quarter counts copies too,** and an owner goes by its standby's count as by its own. Otherwise the copies of other nodes' readers could fill a node. Tables with a fixed budget are neither counted nor refused.

**A cluster or a table stores a flag.** Earlier folders and backups lack it, so they need no migration, and keep their 10,000 even if new clusters come to store it unasked.

## The steps that it can reach

[Some have since been shortened](bystanders-of-a-scattered-settlement.md#steps).
These are from `BenchmarkLongestSteps` in `internal/core/held`, with 2M keys held, on a busy machine. Each cell is integers, and keys of 36 bytes. The goal is 5 ms.

| step, ms | before | now | what changed |
| --- | --- | --- | --- |
| a coarsening | 0.03, 0.02 | the same | |
| one that keeps gaps | 128, 184 | 9, 7 | The widest piece of the pack is cut in two, 511 times. That replaces a sample of 32,768 keys, and a scan no longer copies its inbox. |
| the same over as many shared keys | 104, 170 | 30, 51 | likewise |
| one over half of the shared keys | 4,800, 4,400 | 1, 5 | It is not made. The largest that is made takes 10 and 23. |
| the grant of 500,000 new keys | 56, 313 | 9, 95 | Keys that staging has found to be new are not looked up again, unless the holding has changed. |
| that of 500,000 upgrades | 620, 1,100 to 3,000 | the same | The slower run used 430 ms of CPU. It is [still open](bugs/some-steps-still-grow-with-one-transaction.md). |

The first column was timed beside other tests, and may be up to twice too high. Without the second lookup, one client locks 8M mirrored keys at 645,000 a second if they have 16 bytes, and at 548,000 if they have 36. An earlier host gave 474,000 and 279,000.
A million ascending keys that are taken shared and then exclusively need 0.52 s of the store's time, and needed 0.97 before a search followed its leaf from one key to the next. As records they need 0.15 s.

## Where bystanders' time goes

A call of 1,000 integers keeps the owner's polling thread for 0.5 ms: 0.21 to look the keys up, 0.21 to pack the call before, and the rest to decode and copy. The standby's replay takes as long.
The floor is two cache misses for a key, about 0.05 ms for the call if they overlap. A third of the time is in prefetches, which wait for the page tables.

Each suspect was tried alone, twice, with a third of the rows for 10 s. The calm p99 was 1.9 and 2.0 ms.

| change | bystanders' p99, ms | p99 of a request inside the owner, ms |
| --- | --- | --- |
| none | 3.5, 3.1 | 0.45, 0.38 |
| the standby replays on another thread | 5.0 (with stolen cores), 2.4 | 0.58, 0.22 |
| packing goes in slices of 128 keys, after the grant | 3.4, 3.2 | 0.38, 0.35 |
| both | 3.0, 3.4 | 0.35, 0.42 |
| no garbage collection | 3.2, 3.1 | 0.45, 0.42 |
| huge pages | 2.5, 3.6 | 0.24, 0.42 |
| all four | 2.5, 2.3 | 0.29, 0.32 |
| none, but pinned to cores that are kept awake; calm, 1.4 and 1.0 | 1.7, 1.8 | 0.08, 0.10 |
| the first two, likewise | 1.5, 1.6 | 0.19, 0.21 |

At full size, another thread for the replay gave 5.5 and 6.8 ms for the longer keys, against 5.0 and 5.7. So none was kept.

The runs fall into two kinds, whatever was changed. In one the nodes use 3.7 to 4.0 cores, and the median is 0.33 ms. In the other they use 3.1 to 3.6, the median is 0.6 to 0.9 ms, and the generator is twice as late before it has sent anything.
With cores that never halt, only the first kind appears. That pointed to wake-ups, whenever [spinning](spinning.md) has backed off.

Since 996c1973 spinning no longer backs off while cores are idle. These runs are of 1dc6d2d4, at full size but for the last, on a host that stole up to 0.2 cores. Times are in ms.

| keys | p50, and calm | p99, and calm | ratio | worst second's p99 | p99 of the generator's lateness | of a request inside the owner |
| --- | --- | --- | --- | --- | --- | --- |
| integers | 0.30, 0.26 | 2.4, 1.6 | 1.5 | 3.7 | 0.40 | 0.19 |
| integers | 0.36, 0.25 | 3.2, 1.0 | 3.0 | 8.3 | 0.59 | 0.29 |
| 16 bytes | 0.50, 0.26 | 5.7, 1.2 | 4.6 | 22.7 | 1.03 | 0.48 |
| 36 bytes | 0.77, 0.30 | 7.3, 2.3 | 3.2 | 12.9 | 1.26 | 0.38 |
| 16 bytes, with the settlements in a process of their own | 0.47, 0.25 | 4.0, 0.94 | 4.2 | 5.8 | 0.97, and 0.27 when calm | 0.24 |

So the median is better, and the goal is still missed, twice for the worst second too. The slowest 1% spend 84 to 93% of their time under way, and at most 3% in a queue. About half of them had their longest call in the table of the larger settlement, against a third of the others.

**What stands in the way** was [found later](bystanders-of-a-scattered-settlement.md), and not here. The last row says that it is not the settlement's client, and not only the owner. There the bystanders' process did nothing new, and still began its transactions almost four times as late, while its slowest calls were spread over the tables as the quick ones were.
So part of the tail comes from sharing a machine with the rebuilds and the collectors, through its scheduler or its host. Next, run the generator on a machine of its own, and trace the scheduler on the nodes' (`perf sched`). The rest is the owner's step of 0.5 to 0.8 ms, which only packing in slices shortens.

## Wrong guesses

- That the standby's replay, the collector or page faults made the tail. See above.
- That spinning which backs off was the whole cause. It explained the median.
- That calls of 250 keys had shown what shorter steps gain. So few are hashed and not kept as a run, which doubles their work.
- That a replacement which straddles should simply be given up. If the weaker keys are `NoKeyUpdate`, to coarsen both modes is quick, and worked under 10,000. The naive model found that.

## How it was checked

A third of the simulator's seeds give tables an adaptive budget, whose least is 1 to 8 for most, and a third of those get 16 to 48 KiB of lock memory. With memory to spare, a range there must have no gaps.
In 9,000 seeds, 1,238 holdings were coarsened as runs and 1,479 for memory. One seed failed, by a late cycle. The naive model of `held` knows runs and lowered budgets, and [found an older bug](bugs/a-slice-of-packed-keys-miscounted-later-records.md).
`lab/traffic` has transactions of 10,001 to 20,000 keys under it, and an audit's hog fills memory beside them.
