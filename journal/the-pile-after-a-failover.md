# The pile after a failover, in the third core

- **Problem.** In `rough-night`, those who needed no lost shard had a p99 of seconds after the shards came back, where ae9974d2 had 4.5 to 7 ms. With newcomers replayed at a pace, one run in three still never recovered.
- **Options.** Make a contended call cheaper; give less credit; let the replay use only spare credit; or replay the holders too.
- **Choice.** Replay the holders too, and keep each backlog in order of age. The cheaper call stays as well. Credit is as it was.
- **Deciding number.** Their p99 was 4.4 to 106 ms, and with the holders replayed 3.5 to 4.6 ms, in six runs each.
- **Status.** It stands. All runs are model-run, on a quiet 32-core virtual machine, each on 16 of its cores: `taskset -c 0-15 rowlock bench rough-night --duration 8s`.

*The code of what lost.* fde49f51 has the other rule of credit and the replay on spare credit, selected by `RULE` and `SPARE` in the environment. Its `trial.sh` prints each node's queue every quarter of a second.

## How it showed

At ae9974d2 a pile of about 6,000 is gone in 0.7 s. The third core had no backlog at first, and `elsewhere_p99_us` was 4 to 7 s.
Then newcomers were replayed again, and their waits were no longer reported to the searchers. Three runs gave 4.1 ms, 7.9 ms and a collapse that never ended.

In a collapse the busiest shard is saturated, at over 30 µs a call. Its node has 2,200 transactions, of which 600 wait, and the rest wait for credit.
The treap of wanted keys took 15% of that node, and looks at waiting calls 20 to 25%. While newcomers' waits were reported, their edges took 30%.
A target of 5 or 2 ms for credit, in place of 20, ended the collapse in six runs of six, but five had a p99 of 30 to 54 ms. At 0.75 ms nodes took long leases.

## The cause

A transaction uses one to three tables in any order, so many reach the lost shard with locks in hand. Those with a busy key yield. The others wait, and they all left in the instant in which the shard was back.
Gates do not stop holders, and a window lets a thousand calls go. In the bad runs the new owner's requests then waited for 100 to 200 ms, while it served 45,000 calls a second.
Every lock at that node is held that much longer, so more calls conflict, and each costs more. If that cost passes the gap between arrivals, it never ends.

[The second core had met the same](one-line-for-a-shard.md). No scene said so, and the lesson was lost in the port. Now `TestHoldersThatWaitedForAShardDoNotAllComeAtOnce` does.

## What each change gains

The variants ran in turn, two at a time. All have the hashed indexes.

| | p99 of those who need no lost shard, ms |
| --- | --- |
| only newcomers are replayed | 4.4, 4.6, 4.8, 6.0, 32, 106 |
| that, with the second core's rule of credit | 4.6, 5.8, 5.9, 20, 29, 32 |
| **holders are replayed too** | 3.5, 3.5, 3.7, 3.9, 4.0, 4.6 |
| that, with the second core's credit, and a replay that waits for spare credit | 3.4, 3.4, 3.5, 3.9, 3.9, 3.9 |

**Holders have a backlog of their own,** which is replayed within half a second. Only a holder that may yield joins it, and there the shard still counts as away. So it yields if anyone waits for it, and hides no cycle.
The second core let all that were left go after half a second. A pace of their own spares the owner that burst after a long outage.

**A backlog is a heap.** It was a list that was sorted once. A retry that came later, and that the replay had yet to reach, went to its end.
So the slowest transaction took 1.6 to 1.7 times the outage, and now about as long as the outage, as at ae9974d2. Those retries now come in the thick of the replay, which may be why the others' p99 is higher in the second series below.

**Wanted keys are found by hash.** The treap stays, for ranges and for the order of age. A map leads to the topmost entry of each key, and a search for a key that nobody wants ends there.
Beside 600 waiting holders a short transaction took 5.3 to 5.8 µs, and now 1.8 to 1.9 (`BenchmarkShort`). A hand-over took 2.2 to 3.0 µs, and now 2.6 to 2.9.
A grant also skips the tree of claims unless a count says that its key is claimed. That was 7 to 10% of a node in a collapse; its gain was not measured by itself.
With both and nothing else, none of six runs collapsed for good, but two were bad: see the table's first row.

## Beside ae9974d2

Each series ran in turn with ae9974d2, on a machine of its own. No transaction failed. The second machine was noisier: before the fault the third core's p99 was about 2.7 ms there, and 2.3 on the first.

| | fault | ae9974d2: the others' p99, ms | the third core | the slowest transaction, s: ae9974d2 | the third core |
| --- | --- | --- | --- | --- | --- |
| holders replayed, if they had not yet asked the lost owner | kill | 3.7 to 5.1, in 12 runs | 2.6 to 3.2 | 0.42 to 0.51 | 0.66 to 0.80 |
| | pause | 6.8, 7.8, 9.9, 36 | 3.5, 9.2, 26, 32 | 0.75 to 0.84 | 1.12 to 1.25 |
| **also those that had, and a heap** | kill | 4.0, 4.4, 4.6, 8.4\*, 9.6\*, 44 | 3.8, 3.8, 4.0, 4.2, 4.3, 6.8 | 0.43 to 0.55 | 0.42 to 0.51 |
| | pause | 7.2, 7.3, 13, 13, 13\*, 20\* | 3.6, 3.9, 4.0, 4.1, 4.4, 4.5 | 0.75 to 0.85 | 0.71 to 0.79 |

\* The host took cores away during these.

A paused owner is sent calls until it counts as silent. That is why it matters there that those holders are replayed too. The pile is gone as soon as at ae9974d2: 0.7 to 0.9 s after a kill.

## What failed

- **Less credit.** The second core aimed at a wait of about 2 ms, and narrowed a window call by call. Here half the runs were still bad, and requests still waited for up to 200 ms: the burst is in before any reply can narrow a window.
  It also failed `TestBurstsAreServedAgainAfterAnOverload`.
- **A replay on spare credit.** Together with that rule it gained at most 0.2 ms, and a holder then waited for 1.1 s in `TestAHolderThatHasWaitedForAShardGetsItsCreditFirst`.
- **A wrong guess:** that the second core was faster here because it hashed wanted keys. It hashed only held ones, and kept the wanted in a tree too.
