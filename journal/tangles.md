# Tangles and long rings: a sweep on demand, and a cap on probes

- **Problem.** Probes alone did not break a dense tangle or a long ring within 2 s, and their load cost leases.
- **Options.** Ration probes harder; use detectors alone; or keep probes, and sweep all owners when those are too slow.
- **Choice.** The last.
- **Deciding number.** A tangle of 500 was not done in 10 s with probes alone, and took 33 to 578 ms with sweeps.
- **Status.** It is replaced by [searchers](searchers.md). Before that, [sweeps-first](sweeps-first.md) had replaced most of the rationing, and [gates](gates.md) the excuses.

*The code of what lost.* Probes alone are in 43689b1, the harder rationing in the parent of 9d07fbe, and the detectors in e26e961.

## The problem

[Probes](finding-cycles.md) broke rule 12 in two ways.

- *Tangles.* 500 transactions each hold 3 of 100 keys shared, and then want a fourth exclusive. Every probe multiplies at every waiter,
  so the cost is quadratic: after 10 s only 373 victims had been chosen. With 2,000 on 400 keys the probes buried the renewals, and leases were lost.
- *Long rings.* A ring of 1,000 takes thousands of hops, one after another: 0.8 s on a quiet machine, 7 to 10 s on a busy one, and 2.4 s at a round trip of 1 ms.

## What came before

100 upgraders of one key sent 192,730 probes and chose no victim. Now an owner breaks a cycle of two in the step that closes it
(`breakPairs`), and 500 upgraders take 20 ms. Then came a gridlock: 2,000 transfers a second on 1,000 accounts, with one node of four paused for 1 s
(`rowlock bench bank --rate 0 --rings 5`, and SIGSTOP). One run each, on 8 cores:

| | probes | outcome |
| --- | --- | --- |
| branching without limit | 11.7 million | 6,664 of 12,013 transfers never finished |
| branching rationed | 6.9 million | gridlock, with 13 victims a second |
| and a longer back-off in `Run` | | no change: a wrong guess |
| and a queued call that holds others up may pass when probes cannot keep up (`excuse`) | 0.2 million | none failed; recovered in 3 s |

Both cures are kept. Neither helps where the cycles are real and longer than two.

## Options

1. *Ration harder.* When the allowance ran low, a probe took one edge in place of all. Those walks were free, and were part of what buried the renewals. Removed in 9d07fbe.
2. *Detectors alone* (e26e961). They win long rings, but fail in a partition, and pay for every waiter all the time.
3. **Probes, and a sweep when they are too slow.** Chosen. An owner asks for one when an allowance runs out or a probe has made 32 hops. One node gathers
   the edges of all owners, chooses victims, has only the edges of their cycles checked again, and delivers the verdicts. `internal/core/deadlock/doc.go` has the proofs.

Waiters are admitted strongest first, and one that would close a cycle is a victim. So each victim has a cycle of its own among survivors, and none dies for nothing.
Waiters who only stand in a queue come last, and pass in place of dying. On random graphs with 15 edges a waiter, the choice takes 0.7 ms for 500, 5 ms for 2,000
and 81 ms for 10,000 (`go test ./internal/core/deadlock -bench .`). It searches from both ends; from one it took 1, 13 and 423 ms. It is quadratic at worst, but in memory and not in messages.

## Measured

Real processes: three nodes and two clients on a VM of 32 cores that other work kept busy. The time is from the first wait to the last victim; every run is shown.

    go test . -v -run 'Ring|Tangle|Knot' -bench Tangle -benchtime 1x

| | before | 991977b, load average 20 | bf986e9, load average 65 |
| --- | --- | --- | --- |
| ring of 1,000 | 0.8 to 10 s | 70, 66, 60 ms | 656 ms |
| tangle of 500 | not done in 10 s | 61, 46, 55, 33, 578, 190 ms | 280, 319 ms |
| tangle of 2,000 | leases lost | 227, 172, 371 ms | 1,307, 809 ms |
| tangle of 10,000 | not tried | 1.7, 1.7, **3.7 s** | **4.6 s** |
| 500 upgraders | 20 ms | 18 to 51 ms | 62 ms |
| 100 readers of one key who write another | | 17 to 62 ms | 105 ms |

No lease was lost. The gridlock above, in pairs of runs on that VM. The host stole more cores in the runs before, so this flatters the change:

| | transfers failed, of 16,000 | probes | cores stolen |
| --- | --- | --- | --- |
| before (43689b1) | 14,916; 11,472; 3,442 | not noted; 5.0; 4.7 million | not noted; 7.1; 3.7 |
| sweeps of hard edges only (bf986e9) | 13,836 | 1.9 million | 13.8 |
| sweeps of queue order too (991977b) | **0; 0** | 0.39; 0.15 million | 0.3; 0.2 |

In virtual time, which counts no computing and is the same on every machine; 16 nodes, 16 clients, a round trip of 1 ms:

    go test ./lab/sim/world -bench . -benchtime 1x -cpu 1

| | probes alone | with sweeps |
| --- | --- | --- |
| tangle of 500: last victim, victims, probe messages | 149 ms, 411, 210,000 | 33 ms, 306, 31,000 |
| tangle of 2,000 | 761 ms, 1,659, 2,118,000 | 45 ms, 1,166, 91,000 |
| a ring of 4 beside that tangle | 15 ms | 15 ms |
| ring of 1,000, at a round trip of 0.1, 1 and 10 ms | 243, 2,404, 25,900 ms | 6, 35, 385 ms |
| transfers after a pause (0.2 ms; three seeds): probe messages; none unfinished | 301,000 to 357,000 | 125,000 to 138,000 |
| rings of 2 to 8 under 40,000 txn/s: median | 16 ms | 16 ms, and no sweep |
| 50,000 calls behind one range | 42 kB/s | 42 kB/s, and no sweep |

In the simulator, seeds from 1,000,000,000 on have every node sweep all the time, so that sweeps race probes and each other.
2,000 such seeds had 7,068 victims, 979 of them a sweep's, and broke no promise.

## Wrong guesses

- *That 20 µs a message was several times its cost.* On the busy VM it was about 10 µs at each end, and three owners at their cap were too much for two clients.
  With that cap and the sweep (9d07fbe), half of the tangle of 2,000 still lost its leases. A message is now charged 50 µs, and each edge read 10 µs.
  No fixed rate suits a starved client, so one whose replies are 250 ms behind charges itself twenty times as much. These went in together, and were not measured apart.
- *That a sweep needs only hard edges.* With probes capped lower, nothing else was quick to find cycles of queue order. Taking them in cost a few lines.
- *That leaving out forked transactions keeps a probe and a sweep from choosing two victims.* Word of a fork can be slower than a probe. So a confirmation
  also marks each call whose weight it shows to be out of date. Found on paper, not by a test. [A simpler rule](one-victim.md) has since replaced both.

## Ten thousand

A tangle of 10,000 took over 2 s, and we blamed the choice of victims. That was under a fifth of it. Profiles showed the owners still busy with probes, which in such a tangle
achieve next to nothing: one that had no allowance left read all of a waiter's edges, unpaid, to learn that it could not afford them. Now it remembers that, and each step of a sweep
through a tangle is charged to the probes. A sweep also gathers twice as many edges, follows a fruitful one at once, and waits only once for a silent owner.

Four node processes and two clients on 8 cores of a VM whose 32 had a load average of 20 to 60. In the last column that holds only for figures before an "and"; the rest had about 10.
Seconds from the first call to the last victim; every run of these three versions is shown. In some runs a ring of 10,000 failed the benchmark after its victim was told. We did not keep
the output; likely it had not unwound within the calls' 10 s.
"Forked": each member also waits in a second call, for a key that stays held. "Paused": the node that should lead sweeps is stopped as the calls begin.

    go test . -run xxx -bench Sweep -benchtime 1x -v

| | before (ca41851) | all but the charge for gathering, and the larger reply | now |
| --- | --- | --- | --- |
| ring of 2,000: plain; paused | | 0.13, 0.10; 0.59, 0.57 | 0.09, 0.08; 0.57, 0.56 |
| ring of 2,000, forked | **no victim in 10 s** | 0.13, 0.15 | 0.17, 0.12 |
| tangle of 2,000: plain; paused | 0.49; 1.25 | 0.15, 0.13; 0.59, 0.62 | 0.15, 0.13; 0.61, 0.60 |
| tangle of 2,000, forked | **not done in 10 s** | 0.19, 0.19 | 0.21, 0.15 |
| ring of 10,000: plain; paused | | 0.62, 0.72; 0.85, 0.80 | 0.37, 0.52; 0.70, 0.69 |
| ring of 10,000, forked | | 1.14 | 0.65 and 0.57, 0.54 |
| tangle of 10,000: plain; paused | **6.1; 4.1** | 1.7, 1.6; 1.9, 1.8 | 1.4, 1.2, 1.0 and 0.84, 0.95; 1.2, 1.1 |
| tangle of 10,000, forked | | **2.7, 3.3** | **2.3**, 1.8, **2.7**, **2.0** and 1.2, 1.3 |

Forked transactions came into sweeps with [the rule for one victim](one-victim.md).

## Excuses have a bound

`excuse` could starve a writer: with an owner's probes overloaded, 2,479 readers passed one in 5 s, and it still waited (`TestAWriterGetsThroughReadersThatAreExcused`, at ca41851).
We hoped that sweeps had made excuses needless. With the transfers above at a round trip of 0.2 ms they nearly have, in virtual time. But a sweep resolves one layer of a jam at a time.
So each excuse is now charged to the oldest call that it passes, which takes only so many.

| excuses that one call takes | 0 | 32 | 256 | **1,024** | any number |
| --- | --- | --- | --- | --- | --- |
| virtual: transfers unfinished, of 12,000, after 7 s; 4 nodes, 4 clients, 1.5 ms | 8,785 | 5,550 | 4,983 | 4,881 | 4,881 |
| real: transfers failed, of 16,000 | 14,771; 14,510; 12,805 | 14,711; 14,950 | | 2,251; and at a load of 12: 2, 53, 0, 2 | 27; 14,297; 173; and at a load of 12: 0, 0, 0 |

The real runs had 8 cores of the same busy VM, so they are rough. On such a machine this workload can still collapse after a pause, with or without the bound.
Even on a quieter one it recovers slowly, and **more slowly than before** these changes: the median transfer took 7.8 to 11 s in four runs, against 5.5 to 7.6 s in three.
Virtual time shows 3 to 7% more left unfinished, about as much as like variants differ; that went when owners read all edges again. The slow recovery has since been [cured in `Run`](upgrade-storms.md).

## What still stands

- A tangle of 10,000 whose members wait in two places can take over 2 s on a busy machine.
- A sweep does not see owners that its leader cannot reach. A large tangle through those is left to capped probes, and may take over 2 s. Not measured.
  A ring of 100 took 0.27 to 0.42 s at a round trip of 1 ms, in virtual time.
- The first sweep after an owner falls silent waits 400 ms for it.
- A ring just short of 32 is the slowest: 0.9 s at a round trip of 10 ms.

## A chain that unwound slowly

`TestAChainHasNoVictim` failed once, with every package's tests and two checkers running at once: 595 of its 1,000 members had been granted when its 10 s ended. That is 15 ms a member,
where a quiet machine takes under one. Timing each step in place of the whole was tried and
taken back: a second model-run review found that it would miss wake-ups that only a timer rescues. The test stands as it was, and CI now runs four packages at a time.

It was the probes. Under the race detector on two busy cores the failure repeats, and a profile shows the client relaying periodic probes, with each grant queued behind them
but never by the 250 ms that made it back off. Now it times one request on each link, and charges itself in proportion to that lag, from 4 ms on. Three alternating runs:

| `-race`, two cores of a busy machine | before | after |
| --- | --- | --- |
| a chain of 1,000 | 9.9 s, and two failures at 10 s | 2.3 to 3.3 s |
| a ring of 1,000 | 9.7 s, and two failures | 2.1 to 3.2 s |
| a tangle of 500 | 0.8 to 3.0 s | 0.5 to 1.2 s |

Small rings at 5,000 transactions a second had a p99 of 12 and 36 ms before, and 16 and 28 ms after.

A client that has the CPU is hardly slowed: compare the last row below with nudges compiled out. But the chain is dear while it stands.
It is cheaper now: fresh probes end after 32 hops, and a member that a long probe has just passed starts its own half as often. Messages are from `go test ./lab/sim/world -bench Chain`;
the rest is three nodes and the clients on 4 cores, three runs each.

| | before | now | no detection |
| --- | --- | --- | --- |
| messages in the first second; in each later one | 97,000; 29,000 | 58,000; 19,000 | |
| cores while it stands | 1.22, 1.29, 0.81 | 1.28, 0.74, 1.00 | 0.30, 0.32, 0.26 |
| ms to unwind | 241, 280, 342 | 350, 261, 355 | 236, 334, 342 |

A third fewer messages is lost in the noise of the CPU. Letting one probe stand in for all those that it passes would save two thirds, on paper, but needs a second lap to find a ring at the end of a chain, and was not built.
