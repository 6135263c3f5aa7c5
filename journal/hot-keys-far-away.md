# In a crowd, a call waits at one key

- **Problem.** At a round trip of 10 to 50 ms, ordinary daytime traffic wants its hottest keys more often than they can change hands. Those keys then stood idle for up to a third of the time, and after each stall the gate made a third of all calls wait.
- **Options.** For what a waiting call reserves: every key; each key that has stopped it; or only the one that stops it now. For the gate: which conflicts count, and how large a burst may be.
- **Choice.** Only its present stop, for 32 moves. Every conflict counts, but the burst grows with the holders that the table has shown it can carry.
- **Deciding number.** In simulated time the overloaded keys are 99% busy, and 13% of the calls wait, where 38% did.
- **Status.** [The free moves have gone](weakened-rules-of-the-queues.md), and the rest stands. A transaction that may not yield, and queues for an overloaded key while it holds others, still passes its wait on.

*The code of what lost.* [A patch](figures/crowd-variants.patch) of daacab8c has the variants, which environment variables select.

## What an ideal scheduler carries

`day` draws 15.5 keys from a Zipf distribution of 0.6 over ten million. So the key of rank r gets one draw in 1,575 r^0.6. A key that is held for T carries 1/T, and whatever comes beyond that piles up for ever.

| load | its hottest key, a second | so T must be under | T here | keys that are overloaded | transactions that pile up |
| --- | --- | --- | --- | --- | --- |
| one table, 10,000 a second, a round trip of 43 ms | 98 | 10 ms | 45 ms | 11 | 2% |
| 64 tables, 40,000 a second, about 25 ms to the four busiest owners | 53 | 19 ms | 38 ms | 3 | 0.1% |
| two tables, 40,000 a second, 8 ms | 250 | 4 ms | 15 ms | 9 and 2 | 1.2% |

No order of a queue changes those. What a scheduler can do is keep such keys busy, let nobody else wait for their queues, and spend little on them.
The simulator, where CPU is free, refused nobody in any of these. So the refusals on small machines come from what the waits cost, and from packets.

## What each change gains

Single runs of 6 s in simulated time, of the scenes in `lab/sim/world/farday_test.go`. With *stalls*, the owner loses a quarter of its time in pauses of about 15 or 20 ms.

| change | where it shows | without | with |
| --- | --- | --- | --- |
| a call reserves only its stop | one table: uses a second of the keys of rank 1, 5 and 10, of 22.4 | 20.3, 20.8, 4.2 | 22.2, 22.3, 22.0 |
| | the p99 of those who want a key of rank 13 to 30 | 1,820 ms | 590 ms |
| | `hot`: the median of those who want rank 2 to 4, and not 1 | 6.8 ms | 0.2 ms |
| a hotspot leaves other keys' grants thin | two tables with stalls: calls on the slow path, for each transaction | 0.99 | 0.18 |

The key of rank 10 had stood idle behind a reader. That had been stopped there first, and kept its reservation while it waited for seconds behind the writers of rank 1.

| moves before a call keeps its stops | 4 | 12 | **32** |
| --- | --- | --- | --- |
| `skewed` in one table from 100 callers, a second, in four runs | 1,263 to 1,306 | 1,331 to 1,393 | 1,444 to 1,500 |
| uses of its three hottest keys, of about 600 | 436 to 464 | 474 to 487 | 516 to 530 |
| the same while a pile drains | 388 to 438 | 444 to 468 | 495 to 523 |

We had thought that a pile drains at 86% of the peak. That compared transactions, and those in a pile have more of the hot keys. By the keys' uses it is about 96%.

With 32 moves, a burst of 9,000 more callers left `skewed` at 34,000 to 57,000 a second, because every gap was filled with a newcomer. So moves are not free while the gate is closed. That gives 62,000 to 64,000, and no free moves at all give 55,000 to 58,000.

These lost or gained nothing:

- **Holders too reserve only their stop.** `skewed` from 10,000 callers fell from 62,000 a second to between 19,000 and 48,000, with up to 121 victims a second.
- **A call reserves everything after four moves.** From 1,000 callers it gave 13,200 against 17,500.
- **It keeps a stop that nobody else waits for,** or **readers stand in the writers' tail.** Neither showed.
- **Eight calls make a crowd, and not 32.** From 100 callers that gave 16,200 against 14,100. But a call for many keys was then passed in a table with only 30 transactions, so we kept the strict order there.

## The gate

Each conflict cost a gate a quarter of its savings, so a skewed table never had more than a few dozen permits. After each stall the rest of the burst waited outside.

| a gate | calls kept outside, with stalls: one table; two | `deep` from 1,000 callers at once, 2 ms away: the second half second | the same on real processes, seconds 2 and 3 |
| --- | --- | --- | --- |
| as it was | 32%; not run | not run | 7,400 to 10,100 a second |
| ignores newcomers' conflicts | 1.3%; 10.6% | | |
| and pays less for a conflict where many holders run | 0.4%; 9.5% | | |
| and saves four permits for each of those | not run; 0.2% | 220 to 340 a second | **3,700 to 5,700** |
| **counts every conflict, and scales both by the holders that it has carried** | 0.5%; 2.7% | 2,900 to 5,900 | 8,200 to 8,700 |

We had reasoned that a newcomer's wait holds nobody up. But it is the first sign of a burst from cold, and our scenes added their callers to a table that was already warm. Only real runs showed the knot.

## What a wait costs

A call used to put every key into the index, so that a stuck holder could learn whom it holds up. Now it puts in its stop, and in a tail nothing. With 30 keys its heap is 2.7 times smaller.

We first dropped the other keys altogether, since a yield for a call that is stopped elsewhere lets nobody go on. But rule 22.1 promises that yield, and two tests of earlier bugs failed.
So those keys are indexed once a holder asks, if the call has stood for 100 ms. That replaced two hash sets and the rules for moving keys between them and the tree.

The calls that did not wait paid too: looking their keys up among the reserved ones took 13% of the lock table's time. A filter of 512 bytes now comes first.

| `BenchmarkDayFarAway`, µs of the lock table for a transaction, with no thin grants | no skew | skew 0.6 |
| --- | --- | --- |
| 353e763b | 3.7, 2.8, 2.9 | 8.8, 6.6, 6.5 |
| with all this | 3.6, 3.3, 2.9 | 4.2, 4.5, 5.2 |

## A second table that is overloaded too

In the last row of the first table, those who queue in the second table hold keys of the first. This is the p99 of transactions whose hottest key there has a rank of 101 to 1,000:

| by `Begin`, a call for each table | through `Run` | with `LockAll` |
| --- | --- | --- |
| 1,030 ms | 41 ms | 39 ms |

We thought of serving first those who hold somebody up, and did not build it. Each waiter's cold keys are wanted about once in 3 s, so a few hundred waiters fill the hot key with urgent ones alone. Only letting go helps.

## Early parts

A `LockAll` that waited for its first part had given back the later ones, and fetched them after its grant. So it kept a hot key for two round trips. The second core [had avoided that](spanning-calls.md), and the third had lost it.
Now the owner says when the call is next, and it asks for them then. This replaces the taking back of parts at the front of a long queue.

| simulated | before | early, if others wait behind it | early always |
| --- | --- | --- | --- |
| `hot --lock-all`, a second | 35,700 | **51,100** | 53,400 |
| two tables with `LockAll`: the hottest key, a second | 66 | | 96 |
| `skewed --sharded` from 10,000 callers, which hold for 20 round trips | 12,900 | **13,500** | 10,600 |

An early part is out of order, so the holder that its call waits for may need it. A search would take some 30 round trips to find that cycle. So its owner recalls it as soon as anyone waits for it.

## SKIP LOCKED on a sharded table

A call may skip only keys that it could not have had. But a key that another call of the same client has asked for since is taken, whoever wins it. So one client's calls now try different keys.

| jobs a second, simulated, from four clients | 16 workers | 64 | 256 |
| --- | --- | --- | --- |
| before | 2,540 | 2,970 | 1,120 |
| a call passes over keys for which another has had its answer | 2,540 | 3,180 | 2,160 |
| and those for which it has not, which is wrong if that call is withdrawn | 2,560 | 4,880 | 3,860 |
| **those too, but it returns only after that answer, or starts over** | 2,550 | 4,820 | 3,620 |
| the same from 16 clients | 2,540 | 4,600 | 2,540 |

What is left is the look at the held keys, which costs a request to nearly every shard. A whole table does 26,000 a second with 256 workers.

## On real processes

Three alternating runs of ae9974d2 and 984aede0, on a machine of 32 cores that ran three of these loads side by side.

| `rowlock bench` | ae9974d2 | 984aede0 |
| --- | --- | --- |
| `hot --callers 32`, thousands a second | 18.8, 17.7, 18.4 | 18.8, 17.4, 19.2 |
| with `--lock-all` | 24.0, 23.5, 22.3 | 22.9, 21.7, 23.7 |
| `skewed --callers 1000` | 22.0, 20.8, 20.3 | 23.5, 25.1, 24.4 |
| `jobs` with 16, 64 and 256 workers | | 2.2; 4.3 to 4.9; 4.4 to 4.7 |
| `day --tables 1 --rate 10000 --clients 200 --round-trip 25ms`: the owner's cores | 0.44, 0.43, 0.45 | 0.37, 0.35, 0.38 |
| `merchants --fees 4000`: the bystanders' p99 in ms, which is 0.9 to 1.6 when calm | | 10, 18, 12 |

So early parts only won back what the second core had. On eight cores of a busy machine, with spinning on by default, `hot` later did 20.0 to 21.0 thousand, and 25.1 to 31.6 with `LockAll`. Redis did 15.7 to 18.0 in the same turns.
That is 1.2 and 1.7 times, where the goals are 2 and 2.5. In simulated time the hottest key is 94% busy without `LockAll`, so only a shorter round trip can gain more there.

These three alternating runs had the 32 cores to themselves, and nothing was pinned. Idle cores are slow to wake there, so spinning is probably most of the gain.

| thousands a second | ae9974d2 | 3f0f1f78 | over Redis, which did 9.4, 9.8 and 10.9 |
| --- | --- | --- | --- |
| `hot --callers 32` | 10.3, 9.5, 11.0 | 24.4, 20.9, 28.7 | 2.6, 2.1, 2.6 |
| with `--lock-all` | 13.3, 12.0, 14.5 | 18.7, 19.3, 21.2 | 2.0, 2.0, 1.9 |
| `skewed --callers 1000` | 20.9, 20.6, 20.9 | 23.2, 24.4, 23.4 | |
| `deep --callers 1000` | 9.4, 6.7, 10.3 | 9.5, 15.3, 12.2 | |

We have not found why `LockAll` is the slower one there. Its generator used less CPU, so it may have spun less.

## What is left

- **Ten times a key's capacity** parks 20,000 callers in the generator. One collection of its heap then took 126 ms, and bystanders in that process probably wait for those. Their median stays under 0.7 ms.
- **Once every lock is held for over 100 ms,** all holders are long, and each hand-over has a queue's front looked at twice. Holders also ask all the time whom they hold up, so every wait is indexed after all.
  With 200 ms to the busiest owners, those two took a third of the owners' time. A front of two for newcomers saved a quarter of the looks in one run, and was not kept.
