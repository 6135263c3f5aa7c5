# A ledger that recovers

- **Problem.** On separate machines, `ledger` [held 60,000 payments a second](one-connection-for-all-owners.md#what-stands-in-the-way). Above that, or after the kill of an owner, a passing stall became an overload that did not end.
- **Options.** Inflate thin grants later, or only by need; more of them; relays that stand ready at an heir, or only the right ones; retries that cost an overloaded cluster less.
- **Choice.** 32,767 thin grants for 0.4 s. An heir takes the other owners' relays. A refused call's retry sends no ping, and a `LockAll` tries an overloaded owner first.
- **Deciding number.** An owner whose locks are held for 150 ms spends 0.7 to 1.1 µs on a transaction, and spent 5.
- **Status.** It stands. **The target is missed.** On hosts that took a fifth of the clients' cores, 85,000 a second held in three short runs of four, and 100,000 never without refusals. Settlements of 10M rows ran beside 50,000, with five times the calm p99.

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

## On separate machines, at d443f8db

    rowlock bench ledger --addr $SEEDS --no-day --floors 0 --rate 50000 --call-size 10000 --warmup 12s --ramp 7s --duration 240s \
        --processes 4 --clients 7 --seed 1 --start-at $WHEN --generator $I/36 --save $I.json

The lock nodes had 63 cores: three one-core coordinators, and 15 four-core nodes with default settings. There were 1,008 clients on 36 four-core machines. Each run is single, on a new cluster. No run saw a conflict. "Refused" counts calls that `Run` repeated.

**How the machines were chosen.** We drew 62 with four cores. Set D took them by number, with 1,000 clients on 40. For set E, and again for F, the 15 from which the host had taken least became the nodes, and the worst 11 were left out.
That helped little. The host took a mean of 15 to 27% from the clients' machines, up to 75% from one, and 6 to 22% from the relays. Which it hit changed within a minute. In most runs, one to three nodes were found sick, and so ceased to relay.

### The highest rate

These runs were calm, and lasted 10 s. Set D is spoilt too: our script started one relay 15 s early, and so killed it 2 s into each run.

| a payment | set | offered a second | the host's share of the worst owner | failed | refused | p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| four calls | D | 80,000; 100,000; 100,000 | 39%; 40%; 37% | 21%; 23%; 14% | 6 to 18 million | over 4 s |
| | E | 70,000 | 44% | 0.3% | 3.9 million | 1.0 s, 7.8 s |
| | F | 70,000, for 50 s | 28% | none | 2.9 million | 104 ms, 3.3 s |
| | E | **85,000** | 24% | **none** | **none** | **92 ms, 281 ms** |
| | F | 85,000 | 10% | none | 53,000 | 95 ms, 1.3 s |
| | E | 100,000 | 35% | 1.1% | 2.8 million | 408 ms, and 80,000 done |
| | F | 100,000 | 34% | none | 190,000 | 112 ms, 1.6 s |
| `--lock-all` | D | 100,000 | 43% | no generator ended in time | | |
| | F | **85,000** | 7% | **none** | **none** | **22 ms, 146 ms** |
| | E | 100,000 | 32% | 0.4% | 5.3 million | 303 ms, 11.6 s |
| trusting | D | 100,000 | 30% | no generator ended in time | | |
| | F | **85,000** | 15% | **none** | **none** | **21 ms, 118 ms** |
| | E | 100,000 | 31% | none | 1.1 million | 67 ms, 3.9 s |
| | F | 100,000 | 33% | 0.02% | 7.7 million | 520 ms, 10.6 s |

The former code was not run on these machines, so this is no measure of the gain. Every run at 100,000 had an owner that lost 30% or more to its host. An owner's one busy thread uses 0.6 to 0.9 of a core at 85,000, and has no such share to spare.

### Settlements of 10M rows

**Why a settlement locked 50,000 rows a second:** it makes one call at a time, of 1,000 rows, and any call through a loaded relay takes 21 to 27 ms. A call of 10,000 takes 40 ms at the median. The benchmark also paces a settlement to nine tenths of the run.
So these runs of set F have calls of 10,000.

| offered a second | lasting | settlements | the host's share of the worst owner | failed | refused | p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| **50,000** | 240 s | **both, of 10M rows, in 216 s** | 36% | 1,020 of 12 million | 2.2 million | 89 ms, **2.1 s** |
| 50,000 | 240 s | none | 18% | none | 362,000 | 76 ms, **416 ms** |
| 50,000 | 60 s | unfinished when we ended them † | 12% | none | 169,000 | 84 ms, 668 ms |
| 50,000 | 60 s | none | 7% | none | none | 65 ms, 247 ms |
| 70,000 | 50 s | likewise † | 24% | 13% | 31 million | 4.8 s; it never recovered |
| 70,000 | 50 s | none | 28% | none | 2.9 million | 104 ms, 3.3 s |

† These lack the results of one client machine, and of ten.

In the long pair, the median second had a p99 of 237 ms beside the settlements, and 201 without. The tails come from spells: two, of 41 s in all, had a p99 of over a second beside the settlements, and one of 7 s did without. We did not find out whether the settlements or the host began them.
The scattered settlement stayed exact, with 167 MiB for its first 9M rows. It doubled its owner's CPU, from 0.46 of a core to 0.93.

### The kill of the busiest owner

The owner of the accounts was killed, beside small settlements, in set F. "With pings" is the same build, with a refused call's retry awaiting its shard as it did. Its two runs took turns with the first two at 50,000.

| offered a second | the host's share of the worst other owner | failed | refused | the p99 was back after |
| --- | --- | --- | --- | --- |
| **50,000** | 5% | **none** | 761,000 | **5 s** |
| 50,000 | 53% | no generator ended in time | | |
| **50,000** | 11% | **none** | 72,000 | **3 s** |
| 50,000, with pings | 8% | 3% | 454,000 | not in 13 s |
| 50,000, with pings | 12% | 0.02% | 561,000 | 8 s |
| 70,000 | 23% | 10% | 11 million | It was overloaded before the kill. |

An heir had trunks to eight or nine relays 0.9 to 1.3 s after its promotion, where we looked. No kill was tried at 85,000, which had not held in every run.

## On one machine

    rowlock bench ledger --no-day --floors 0 --processes 6 --clients 1 --server-cores 0-7 --generator-cores 8-31 --duration 25s --warmup 3s --ramp 2s

**The goal of 10 ms beside both settlements is not shown.** These runs took turns on 32 cores, from which the host withheld 6 to 10. The clients refused a quarter to three fifths of the 100,000 payments a second, so there is no p99.

| | ad737705 | 644ece5e |
| --- | --- | --- |
| thousands done a second | 39, 38, 62 | 53, 73, 72 |
| both settlements took, s | 39, 36, 35 | 32, 31, and once one failed |
| `uniform` on one core, thousands a second | 111, 131, 199 | 101, 149, 178 |
| with `--tables 1` | 175, 184, 333 | 128, 200, 225 |

That failure's cause was not printed. On four cores the same overload has a client refuse a settlement's first call, with the former code too.

## What stands in the way

- **One thread carries a table,** and on these machines it is full at about 115,000 payments a second, less what the host takes.
- **An overload can still last.** Once locks are held for over 0.4 s, the owner is as slow as it was. In the run that never recovered, the accounts' owner had 92% of its machine, and did 55,000 a second with 1.2 cores.
- **Retries cost the clients more than they did.** With no ping to wait for, a refused caller tries again about every 150 ms. In the deepest overloads the clients' machines computed for up to 57% of the time, against 15 to 21% otherwise. A backoff that grows beyond 0.2 s was not tried.
- **A node that owns nothing can take relays,** when a thousand clients dial it at once. Four-core relays have places enough for that.
