# Every promise, checked from outside on the final code

- **Problem.** Do the brief, the contract and the guarantees hold for real clients after the round's last fixes, on one machine and on separate ones?
- **Options.** Run the project's own checkers again, or have a model that did not write the code make another from the documents. This is the second.
- **Choice.** A recorder and a checker of their own, which use only the Go client and the `rowlock` command. They are not kept in the repository.
- **Deciding number.** No promise of safety broke in 63 million transactions, of which 17 million ran on the final code, `8c4f4d2`.
- **Status.** It stands. Five statements in the documents promised too much, and were mended. The targets for a failover are missed while a lease is lengthened, and a large backlog has taken 15 s to clear.

*The code of what lost.* No design lost here. The [earlier checks](checked-from-outside.md) found jams; this one found none.

## The method

Seven nodes served five or six client processes, with leases of 0.7, 1.5 and 4 s. Each process wrote every call and its answer to a shared mapping, which a kill does not lose.
The load was open, and swelled and ebbed by half. Short transactions of every kind used 64 uneven tables and some sharded ones, beside settlements of 8M and 3M rows, one after another.

- **The record** was judged afterwards. A lock counts as held from its grant to the last instant for which `Err`, `HeldUntil`, `Validate` or `Release` vouched. So a loss that goes unreported shows as a key held twice.
- **Scenes** with a known outcome ran in tables of their own, under the same faults: rings, queues, starvation, yields, and rollbacks that overtake calls. Random schedules were compared with a model written from the contract.
- **One machine** had a network namespace for each process. A whole run has 40 faults, one after another: kills, pauses, cuts in either direction, splits, dead ports, lost packets, old and empty disks, rolls, drains,
  surges, a changed lease, another cluster at a node's address, `move-coordinator`, full stops and `recover`. In a *storm*, faults overlap or follow within seconds, and only safety and the final recovery are judged.
- **Ten virtual machines** added power loss, slow disks, delay, reordering, TLS and clock steps of an hour. Their records were put on one clock to within 2.7 ms, so a shorter overlap between two machines cannot be seen.
- **Each recorder noted when it ran late.** A missed time counts as the machine's fault only if a recorder stood still for 200 ms, or for a fifth of the time. Nothing excuses a breach of safety.

Fourteen bugs were planted, most of them several to a build. Each was caught, but three only at a second try: two once scenes had been added for them, and a bound of 250 passes only on a quiet machine.

## The runs

| code | where | rate a second | faults | transactions |
| --- | --- | --- | --- | --- |
| before `5a3ae55` | one machine, mostly with a load of over 100 | 1,000 to 40,000 | 18 runs, with leases of 0.3 and 3 s, five coordinators, full lock memory, and etcd stalled for five minutes | 20.7 million |
| `5a3ae55` | one machine | 6,000; 1,500; 40,000 | the 40; a storm, with `rowlock kill`; 12 | 8.9 million |
| `dcf86e7` | ten machines | 6,000 | 13, of the network, disks, power and clocks | 2.8 million |
| `e94905a` | one machine | 6,000 | the 40 | 3.5 million |
| `e94905a` | ten machines | 40,000 with TLS; 12,000 | 10; a storm of 52 | 10.1 million |
| `8c4f4d2` | one machine | 6,000; 1,500; 40,000 | the 40; a storm; 12 | 9.2 million |
| `8c4f4d2` | ten machines | 40,000 | 12 | 7.8 million |

On the virtual machines, the runs at 40,000 a second had only plain short transactions, probes and settlements.

## The verdicts

The counts are those of the 40 faults and of the ten machines at `8c4f4d2`. The verdicts are for all runs.

| promise | checked | verdict |
| --- | --- | --- |
| No key or gap is held twice, and a lost lock is always reported (rules 1, 17 to 19). | 52.8 million holds, 34,190 of them just after a loss | It held. |
| Fences rise, settings survive, and one cluster serves (rules 20 and 21). | 52.1 million pairs | It held, with old and empty disks and after `recover`. |
| The four modes, the budget, the smallest range, savepoints, `Unlock` and `LockTable` (rules 1, 6 to 10, 25). | 43,567 schedules, 34 whole settlements | They held. |
| A call is whole or nothing, and nothing blocks after a release (rules 2, 5 and 16). | 21,386 scenes and refusals | It held, but for the first two findings below. Once, while connections were being reset, `LockAvailable` skipped a key of a call that had just timed out; we suppose that its withdrawal had not arrived. |
| A node stays within its lock memory, and refuses only large transactions (rule 11). | one earlier run | It held: 20.5 of 24 MiB, by the node's own count. |
| A deadlock has one victim, the right one, on a real cycle. A transaction of one call is never one (rules 2, 13 and 14). | 11,293 victims, 7,099 planted rings | It held. |
| It is broken within 2 s (rule 12). | those rings, and every call that waited 2 s | It held, in 35 ms at worst without a fault. At 10% loss one took 2.02 s, in storms up to 2.6 s, and on a starved machine 3.3 s. The guarantees name these limits. Rings whose own process was paused ended when it woke. |
| Queues go by arrival, holders first, and nobody starves (rule 4). | 2,441 scenes | It held. At 2% loss two calls were passed 71 and 85 times, probably because a stalled holder counted as long. |
| A yield is allowed, timely, needed, and comes at most three times (rules 22 to 24). | 7,996 yields | **Four were needless:** under packet loss or a backlog, each named a waiter whose call had already yielded. A client that is behind also takes live shards for ones that are away, thousands of times in a large backlog. |
| Only a fault of its own client or owners aborts a transaction. | 4,825 aborts | It held. Slow disks, a stalled etcd, 2% loss, clock steps, short pauses, resets and moves aborted nobody. The exceptions are a starved run, below, and the clients with a lease of 0.7 s, to whom it is not promised. |
| After each fault, p99 returns to within twice what it was. | every fault | It held on the ten machines, and at 6,000 a second on quiet cores but for once. It can take longer than the 3.5 to 5 s that runs on one machine allowed: see below. |

### Failovers

These are the slowest transactions on the lost shards, on ten machines at 40,000 a second, in two runs. One call of `Run` in those 14 million transactions returned an error, from its `Release`.

| fault | times | the slowest transaction | target |
| --- | --- | --- | --- |
| an owner is killed | 5 | 0.49 to 0.52 s | 0.6 s |
| it is paused | 5 | 0.75 to 0.79 s | 1 s |
| a coordinator is killed, and returns with an old or empty disk | 3 | 0.48 to 0.53 s | 1 s |
| a settlement's owner is killed; is paused | 2; 1 | 1.22 and 1.26 s; 1.54 s | 2 s |
| its port is dead | 1 | 1.84 s | 3 s |

The others' worst half second had a p99 of 14 to 45 ms, always within three times what it was. At 6,000 a second, a cut took 0.72 s, and an owner's power loss 0.71 s.

## What was found

Five statements promised more than is true. Each now says what happens; the system was not changed.

1. `LockAvailable` on a sharded table returns fewer keys than are free, and no error, if a shard is away.
2. A call that has failed can still block others for a moment at a shard that is away or moving.
3. `TryLock` and `LockAvailable` do wait, for a shard that is away or an owner that is overloaded.
4. After an outage, new calls for that shard are slow for twice as long again, even at an idle owner.
5. With little capacity to spare they are slow for longer than that.

These remain:

- **A lengthened lease misses the targets.** An owner that had just joined, or had lately been paused or late, took 1.2 to 1.5 s to replace, and 2.1 s soon after 10% loss. Two failovers of each whole run met that. At 40,000 a second on twelve cores, 2 and 4 of 7 were too slow, and took up to 2.6 s, or 6.6 s on top of a backlog.
- **On one machine the others' p99 passes three times its usual** in 2 to 5 of 17 failovers. At 6,000 a second it reached 35 ms, against 2 to 6. At 40,000 it did so in 2 and 4 of 7, and reached 0.4 s when no backlog was left from before.
- **A large backlog drains steadily, but slowly.** At 40,000 a second, p99 was back 9 s after the ten machines' coordinators had restarted. On twelve cores the slowest transaction took 10, 11 and 15 s after a full stop of 4 s, and in two runs of three p99 was not back 5 s after the busiest client's pause.
  That is not new: after four such pauses each, in alternate runs, p99 was back in 0.8 to 5.8 s at `e5e9628`, and in 0.8 to 3.5 s at `8c4f4d2`.
- **Lost packets are felt.** At 2% loss p99 was 0.3 to 1.5 s. At 10% the slowest transaction took 8.9 s. It was back within about a second of the loss's end, where the machine was not starved.
- **Starved of CPU, it does not recover.** With a load of 230 on 18 cores, 6,000 a second fell behind after a full stop, and stayed behind. Leases ran out, and 24,000 calls of `Run` reached their deadline. Nothing was held twice.

The checker was itself corrected a few times before `5a3ae55`, and never after. Three scenes or checks had mistaken their own timing, a full stop now counts as a fault for its documented 4 s,
the share of lateness that shows a starved machine went from a half to a fifth, and the first two findings are now counted apart.

## What this check cannot see

It sees only what clients saw. A victim or a yield counts as justified if the times in the record allow it, and admission shows only in that surges clear. Rings were planted within one process, so cycles across processes were those that the load made.
A scene that misses its time during a fault is counted, but not judged. The check left out the public API, an external etcd, restores, upgrades, hostile callers, clocks that drift,
keys that are not integers, and clusters of more than seven nodes.
