# A ledger that recovers

- **Problem.** On separate machines, `ledger` [held 60,000 payments a second](one-connection-for-all-owners.md#what-stands-in-the-way). Above that, or after the kill of an owner, a passing stall became an overload that did not end.
- **Options.** Inflate thin grants later, or only by need; more of them; relays that stand ready at an heir, or only the right ones; retries that cost an overloaded cluster less.
- **Choice.** 32,767 thin grants for 0.4 s. An heir takes the other owners' relays. A refused call's retry sends no ping, and a `LockAll` tries an overloaded owner first.
- **Deciding number.** An owner whose locks are held for 150 ms spends 0.7 to 1.1 µs on a transaction, and spent 5.
- **Status.** It stands. The runs on separate machines that judge it are not in yet.

All runs are model-run.

## An owner's two speeds

*A guess that was half wrong:* that the cliff was the 100 ms after which a thin grant was inflated. There was an earlier one. A shard had 2,047 slots, which 100,000 transactions a second fill once locks are held for 20 ms.
The accounts of a payment with four calls are held for 50 ms and more. Also, each 16 inflations cost a search through all the slots.

    go test -run '^$' -bench ManyOpen -cpu 1 ./internal/core/owner

| locks are held for, at 100,000 a second | 10 ms | 50 ms | 150 ms | 300 ms | 600 ms |
| --- | --- | --- | --- | --- | --- |
| µs for a call and its release, before | 0.48, 0.70 | 1.9, 2.7 | 5.0, 5.1 | 5.5, 6.5 | 6.8, 6.8 |
| now | 0.86, 0.67 | 0.80, 0.73 | 1.1, 0.72 | 2.5, 2.0 | 6.1, 6.5 |

These runs took turns on a busy machine, on which a figure can vary twofold. So did the next, with one core for a node that has all four tables, and with a filter twice as large as was kept.

    rowlock bench ledger --calm --floors 0 --nodes 1 --server-cores 16 --generator-cores 17-19 --no-spin --rate 30000 --lock-all --trust-lease 50ms --hold 90ms --duration 4s

| `--hold` | 2 ms | 90 ms | 150 ms |
| --- | --- | --- | --- |
| the node's µs for a payment, before (twice) | 16.5, 17.4 | 30, 37 | 33, 36 |
| now | 17.4 | 20 | 24 |
| p50 in ms, before | 0.2, 0.2 | 5.9, 395 | 69, 350 |
| now | 0.2 | 0.4 | 1.4 |

- **Only two things rested on the 100 ms.** A gate counts a holder as idle once its lock is long, and only a branch is reaped. All other rules for long locks, and mirroring, begin with a conflict or a request, which inflates.
  So at 100 ms a thin grant now only leaves its gate's count. It is inflated at 0.4 s, before the shortest lease can end. The grants stand in a list by age, so neither step searches.
- *Not built:* to let old thin grants go on counting as running. That is less code, but slow holders would then hide a jam four times as well.
- *Not built:* inflation only by need, with no age. A session would have to list its thin grants for the reaper. The filter is full after a quarter of a second anyway, and **beyond that the owner is as slow as it was.**
- *What failed:* a filter that grew fourfold twice. The last growth entered 24,000 hashes in one step, which the metered simulation refused at 270,000 units. It now grows eightfold, at the same size as before.
- *What failed:* to round the timer up and not down. That changed when shards wake, and `TestACallThatSpansShardsIsPassedAtMost64Times` then saw 71 passes. With twelve seeds in place of its one, the former code has 66 and 67 too, so that test passes by its seed.
  With the former rounding, all twelve runs are as they were.

A shard keeps at most 2,048 unused grants, as before, and a filter of 1.25 MiB in place of 0.6.

## An heir with half of the relays

*A wrong guess:* that the kill at 60,000 a second did not end because relays come after the crowd. The heir's log of that run shows trunks after 1.3 s, but to only five of nine relays, and no more afterwards.
Light owners might relay only if most owners were light. With three busy and three light ones left they were not, and an owner with too few relays asked again after 10 s.

Now a light owner that relays for others will do, and the pause starts at 0.25 s and doubles. In the trial below, an heir had trunks to all ten relays 0.8 s after its promotion.
**Relays still do not stand ready.** We estimate that they would save 0.7 s of the 1.6 s for which a kill stops the payments. It takes a message that tells a standby which shards are crowded, and an invitation with each welcome.

## The questions for separate machines

On one machine a packet costs a tenth as much, so no owner or relay is ever full of them. The smallest cluster that answers is the target's: 63 cores of lock nodes, and machines for 1,000 clients.

1. Do 100,000 payments a second hold once a stall leaves grants thin?
2. Does an heir that gets all the relays end the pile of a kill, and where does the time go until it has them?
3. Do more relays with two cores carry more than fewer with four?
4. What holds beside settlements of the full 10M rows, and what is the p99 of the same load without them?

## A trial on separate machines

"New" is c0e6f9a6 with the two changes above, and "old" is without them. Each run is single, on a new cluster, and lasted 10 to 16 s. There were three one-core coordinators, and 1,000 clients on 36 or 40 four-core machines.
Set A had 15 four-core nodes, as drawn but for one. Set B had six of those and 18 two-core relays. Set C had the seven four-core nodes that had mostly lost least to the host, and 16 two-core relays. That choice did no good, since the host hit others next.
"Trusting" is `--lock-all --trust-lease 50ms`.

| set | code | offered a second | the host's share of the worst owner | result |
| --- | --- | --- | --- | --- |
| A | old | 100,000, trusting | 45% | overloaded, and no generator ended in time |
| A | new | 100,000, trusting | 63% | likewise |
| A | new | 80,000 | 29% | A sick owner's shards moved just before the start. The pile was then worked off at **110,000 to 116,000 a second,** but 2.2% had timed out. |
| B | new | **80,000** | 23% | **held:** p50 77 ms, p99 430, none refused |
| B | new | 100,000, trusting | 60% | overloaded |
| A | new | 60,000, with settlements and a kill | 31% | 0.2% failed, and the p99 was back after 11 s |
| C | new | 100,000 | 49% | collapsed. The first dials had crowded two coordinators, whose trunks took 16 of the relays' places |
| C | new | 100,000, trusting | 37% | 71,000 done, and 3.7 million calls refused and repeated |
| C | old | 100,000 | 22% | collapsed |
| C | new | 80,000, with settlements and a kill | 21% | it held until the kill, and then did not recover in 11 s: 3.2 million calls refused and repeated |

The overloaded owners' profiles now showed thin grants. They also showed the next cause. Seven in ten of one owner's thin grants ended with an `UNDO`, and the heir spent 7% on pings.
Two-core relays carry no more for each core, and have only four places for trunks, which four owners fill.

## Retries that outlast an overload

The simulator shows both. Four owners can each carry 2,500 payments a second, 40 clients offer 1,800, and one owner has a third of its speed for 2 s. These are the payments that are done in the eighth second after that.
A run that has recovered shows 1,805, and had worked off its pile in 3 s.

| the slow owner is that of | as it was | no ping before a retry | that, and the overloaded owner first |
| --- | --- | --- | --- |
| the first of four calls | 112 | 1,805 | 1,805 |
| the third | 594 | 1,805 | 1,805 |
| a part of a `LockAll` | 220 | 1,404 | 1,806 |

[The bug's file](bugs/retries-jammed-an-overloaded-owner.md) has the causes. To try the overloaded owner first gained nothing while the pings remained.

- *A wrong model:* our first scene retried without `WithRetryOf`, and so sent no pings. There the order of the parts seemed to be the whole cure.
- *What lost:* to keep the ping for a transaction that had locked something. The second row was then 1,323, with thirteen times as many refusals.
