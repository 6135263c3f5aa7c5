# A backlog goes by the age of the work

- **Problem.** The slowest transaction took 1.3 times as long as its shard had been away. A retry, or one that needed a second lost shard, went to the end of a backlog and waited its turn again.
- **Options.** Keep the order of joining; shorten the lease; or order a backlog by when the work first began. Replay it 3, 2 or 1.5 times as fast as it came. Keep holders out of it, in it to the end, or in it for half a second.
- **Choice.** By age, at 1.5 times, but within a second. Holders leave half a second after the shard is back, and then get the link's credit first.
- **Deciding number.** After a kill the slowest transaction takes 0.49 to 0.56 s, where it took 0.62 to 1.09 s.
- **Status.** The order stands, and [the pace is no longer fixed](pacing-a-pile.md). The others' p99 still misses its target on one machine, and so does the soak at 40,000 a second.

*The code of what lost.* 36fa3d1 has the old order, the other paces and the other ways to treat holders, selected by `TRIAL` and `SPEEDUP` in the environment.

## The order and the pace

[Letting retries go to the front](leases-finished.md#why-the-slowest-transaction-takes-13-times-the-outage) had met the targets, but after a long outage nearly everyone is a retry, and the replay would have lost its pace.
In the order of age it keeps that: the replay moves through the times at which the work began, and whoever it has passed already goes at once.
The oldest then goes first at any pace. So a slower replay costs the slowest transaction nothing, and puts less load on the hot keys that everyone else needs too.
The figures on which the pace was chosen were not kept. These are from afterwards, with a paused owner on one machine, three times each in turn:

| | the slowest transaction, s | the others' worst half second, p99 in ms | the pile was gone after, s |
| --- | --- | --- | --- |
| as they joined, at 3 times | 0.97, 0.91, 0.97 | 12, 24, 34 | 0.24, 0.19, 0.29 |
| by age, at 3 times | 0.74, 0.74, 0.77 | 20, 47, 17 | 0.19, 0.13, 0.22 |
| **by age, at 1.5 times** | 0.75, 0.74, 0.77 | 42, 13, 16 | 0.40, 0.58, 0.59 |

So the order is a clear gain, and **the slower pace shows none here**. We keep it for the sake of the busiest table on separate machines, where even 1.5 times was too much for slow clients (see below).

The price is paid by new work for that shard, which lines up until the replay has caught up: for twice the outage, where it was half of it. Its wait falls all the while, from two thirds of the outage.

### Three times again: better on a rough night, and not kept

That price shows in the headline. 83f54a9 has the pace of 3, and ran in turn with its parent on a quiet 32-core virtual machine, in `rough-night --duration 20s`:

| pace | all bystanders' p99, ms | the p99 of those who need no lost shard, ms | their worst half second, ms |
| --- | --- | --- | --- |
| 1.5 | 185, 291, 197, 319 | 3.3, 3.2, 2.9, 2.8 | 16, 7.2, 14, 7.2 |
| 3 | 196, 114, 121, 9.9 | 3.1, 2.7, 2.7, 2.9 | 6.8, 8.2, 6.7, 9.0 |

But with it `TestAnOverloadedOwnerHidesNoCycleAhead` fails. There 200 clients start at an owner with twice the load that it can carry. They take it for silent, replay their backlogs at it, and one gives it up as unavailable.
So the pace stays at 1.5. What is wanted is a quick replay at a shard's *new* owner, which is idle, and a slow one at an owner that was only behind. The client does not yet tell those apart.

## The table, and one machine that stalled

[The table](runs-of-the-second-core.md#a-failover) is of 4927f12 with a first form of [the second gate](hotspots.md), on 12 four-core virtual machines. The two fixes below came later.

Thirteen of its 45 runs had a stall of up to 1.1 s, each at one and the same generator. That one also samples the nodes and probes the lost shards, so we suspected those.
But when we dealt the roles the other way round the stalls stayed with the machine, and one lasted 3 s in a run in which no owner failed. Three of the thirteen began before the fault.
We take them for that machine's network, but caught none of them in its sockets, so this is not proven. They are counted in the table.
In the run that took 1.52 s after a cut, the shards were away for 1.49 s. A stall had come just before, and an owner takes a longer lease after a slow round trip.

A first series had two generators, not four, and they were short of CPU. The slowest transaction then took up to twice the outage when the busiest table was lost: 2.3 s after its owner was killed with a settlement, and 3.3 s after a pause.
A trace showed such calls leaving the backlog in time, and then standing for 1.5 to 2.1 s at the owner. With slow clients that table has less than the replay's half to spare.

On one machine the others' p99 rises most in the half second in which the shards come back. **We guessed that the generator's collector caused that**, since it must scan the stacks of all who wait.
With the collector off, the worst half second had 19, 14, 74 and 13 ms, and with it on 13, 26, 28 and 21 ms. So it is not that alone. What is left is the replay's own conflicts, and 12 cores for ten processes; we did not tell those apart.

## Faults that must cost nothing

Each ran at 40,000 a second on the separate machines. No lease lapsed in any, no node was replaced, and every settlement finished at its first attempt.

| | runs | what it cost |
| --- | --- | --- |
| the coordinators' disks take 0.2 to 0.3 s for an fsync, for 40 s, and a setting is changed four times | 1 | nothing: a p99 of 21 ms before, and 20 after |
| etcd has no leader for 40 s, and for five minutes | 1 each | 30 and 36 ms; 22 and 20 ms. The machine that stalled had 8 attempts aborted in its 3 s, and `Run` repeated them |
| an owner pauses for 0.3 s | 2 | nobody was aborted |
| a settlement's owner pauses for 1 s | 2 | nobody was aborted |
| 2% of all packets are lost, for 17 s | 2 | a p99 of 140 and 165 ms |
| 10% | 2 | the busiest tables fell behind. In one run 24,655 of 800,000 had not finished 15 s after its end; the other was stopped too soon to tell |

At 4,000 a second, with 10% loss and 20 to 50 ms of delay for a minute, none of 28,212 cycles was seen to stand for over 0.95 s. The checker had not been told of that fault, and so objected to two yields, each to a shard that its client took to be away.

## The soaks

    rowlock-lab chaos --faults 1000 --gap 1500ms --rate 10000 --seed 2027          # and with --run

That is about what one eight-core machine carries. These two are of 3668c94, with all 26 kinds of fault.

| | faults | committed | failed | the 14 checks of its history |
| --- | --- | --- | --- | --- |
| by `Begin` | 1,010 | 14.6 million | 2.8% | all held; the longest cycle stood for 1.3 s |
| through `Run` | 1,009 | 15.1 million | 243, all aborted | two objections, and both were the checker's mistakes |

One call had waited for a key in the gap between its own range and its next key. The checker had taken a range that was asked for to absorb keys, and so saw no coarsening; that had been mended meanwhile.
And one yield was for a killed client's call, which waited to coarsen. The checker forgot such calls when their client ended. With both mended it passes the seconds around each. The whole history was not checked again.

### At 40,000 a second: missed

Seven four-core nodes and four four-core machines ran `rowlock-lab chaos record --tables 64 --varied`, on the code of the table. There were 13 kinds of fault, one every 1.5 s: kills, stops, drains, pauses, five ways to cut a node off or lose its packets, a stalled etcd, and paused or cut-off clients.

| | faults | committed | failed | checked | objections |
| --- | --- | --- | --- | --- | --- |
| through `Run` | 244 | 12.0 million | **24%**, nearly all still waiting 15 s after their night's end | the first half | 50 calls passed over |
| by `Begin` | 166 | 7.8 million | **20%** | three quarters | 11 calls passed over |

Checking takes longer than such a run, and our time on the machines ended first. No node crashed, and after the first run all shards served and nothing was left over.
[An earlier soak](earlier-runs-at-scale.md#1000-faults-with-leases-from-memory) on such machines failed 0.085% and 2.0%. It had fewer and milder faults, and we did not run it again, so we cannot say how much of the difference is the code's.
On one machine, at 30,000 a second with those transfers, round trips of 3 to 6 ms and one owner killed, its code and this fared alike: 77 to 203 failed, against 102 to 184, in three runs each.

The pile stood at the gates of the two busiest tables: 89,000 calls at one, while one of its 348 holders was waiting. Those tables seem to have too little to spare, at these round trips, to make up for the time that faults take.
The clients had up to 250,000 goroutines, which slows them and so makes that worse. Two attempts with two-core nodes were given up after some minutes, since those were short of CPU. The first had no second gate, and fared no differently.

**The calls that were passed over** were, in those that we read, holders' calls that took 1.8 to 2.2 s and had not waited at their owner. A holder that left a backlog went to the end of its link's credit queue, and so waited its turn twice.
It now goes first, and in the simulator such a call takes under 0.6 s where it took 1.4 s. That fits the histories, but they do not show where a call waited, and the soak was not repeated.

## What the simulator found

- **Seed 4000090739: a killed transaction's lock could be freed while its client trusted it.** An operator killed a transaction that had only a copy of its record left, from a move that had failed. It was back in a backlog,
  where its client does not look for it, so the client said that it knew and ended nothing. The owner took that word for the transaction's next record too. A new record now starts the kill afresh.
- **Seed 1000089930: a yield never came.** The word that a provisional grant was kept had been lost in a move, and was repeated only for a cycle. Now it is repeated whenever the owner shows that it has not heard.
- **Seed 2000040040: a cycle stood for 2.1 s.** One member's client was dead, and a [heavy move](heavy-moves.md) had given every client 2 s of lease at the new owner. Each now gets its own lease, which is all that it can have been promised.
- **Seeds 1000003555, 4000019507, 5000009741, 67735 and 3000089278** were the oracle's mistakes. It had looked for a failed call's remains in a lock table that was gone, had held a `LockAvailable` at one silent shard to the rule for calls that span shards, had taken a succession of busy holders for one that was idle, had not allowed a range for each of five calls of `LockTable` that were out together, and had taken a key that `LockAvailable` passed over for one that it held.
- **Seed 1000091035: a cycle stood for just over 2 s.** A member was deaf for 1.6 s, and connected again just after the top member's probe had been lost. The next was half a second away.
  We first blamed the sweep, but probes run in that range of seeds too. The member had a range that it did not know of, from a part that coarsened and was given back. So no lease of its own aborted it, and no sweep saw its call, which was still alone.
  Notifying the blockers of a call that is asked again cured the seed. It did not cure a break at the range's owner, where 12 of 250 cycles passed 2 s.
  Now a transaction whose connection was replaced starts a fresh probe at its next blocking notice. The slowest of those 250 takes 1.97 s, which leaves little room for a long round trip.
- **Seeds 3000506957, 1000516684, 2000601457 and 4000603034** were the oracle's mistakes too. It had objected to a blocking notice a microsecond after the waiter had gone, in a round that took several steps, had expected an owner to know of a wait in a shard that had no owner,
  had not seen that a transaction refused a verdict, because its next request waited for credit, and had taken a call for a waiter that was far over the limit and stood behind three recounts.
- **Seed 5000822926 still fails,** alone among the last 268,000. An owner names a victim that the oracle does not think the weakest. The client refuses that verdict, and nobody is wrongly aborted. It may be the oracle's mistake, but it has not been traced to the end.
