# After a failover: replay the backlog, do not release it

- **Problem.** After a failover, 60,000 calls that had piled up all went at once, and the bystanders' p99 rose a hundredfold.
- **Options.** Send them all; trickle them beside new calls; refuse them; replay them in order at a fixed speed; or at a speed that follows how long other calls take.
- **Choice.** The last, between 1.5 and 4 times as fast as they came.
- **Deciding number.** The bystanders' p99 was 1.7 to 3.3 ms with a paced replay, against 115 to 169 ms with all at once.
- **Status.** The replay stands. Its varying speed is replaced by a fixed one: see [credit](credit.md). [backlogs-by-age](backlogs-by-age.md) has the present order and pace.

*The code of what lost.* Sending them all is in 7d00d2f, and both kinds of replay are in a34806e. The other two options were not built.

## The problem

From 2 s after an owner is lost, transactions that need none of its shards should see at most twice their usual p99. They saw 100 times. In `rowlock chaos failover`, 60,000 first calls
pile up for the busiest table in three seconds. They all went when its shard came back, filled every core, and queued up on the hot keys of other tables.
While they waited, the client also walked all of them every 20 ms, and each reconnect shuffled them, so that some were passed over for 10 s.

## Options

1. *Send them all* (up to 7d00d2f).
2. *Let newcomers go straight, and trickle the backlog beside them.* The shard would seem well at once, but old calls would be passed by new ones for seconds, which the history checker counts as blocking. Not built.
3. *Refuse them.* The contract says that they wait.
4. *Replay them in order, a fixed number of times faster than they came.* Newcomers join the line. It needs no knowledge of capacity, suits one client or 200, and the oldest waits no longer than before.
5. *The same, between 1.5 and 4 times as fast, by how long other calls now take against their usual time.* **Chosen.**

In 4 and 5 a transaction is held back before it has a stake, so nothing walks over it. First calls that had gone to a paused owner are taken back into the line once its state is known to be lost.

With 8 cores for everything (`--nodes 5`, an owner killed), the p99 from 2 s on was 115 to 169 ms under 1, against 1.1 to 1.5 before the fault. Under 4 it was 1.7 to 3.3 ms at speedups of 2 and 3,
and 1.8 to 6.5 at 5. At a speedup of 1,000 it was 123 to 253 ms, so the gain is the pace and not the rest of the change.

a34806e has 4 and 5. On 32 cores that ran nothing else, with 8 nodes and 40,000 a second: the p99 from 2 s on, over that before the fault, in three rounds.

| speedup | owner killed | owner paused |
| --- | --- | --- |
| 1.5 | 1.5, 2.7, 1.6 | 3.4, 2.3, 3.3 |
| 2 | 1.3, 1.5, 2.1 | 4.5, 2.6, 2.7 |
| 3 | 1.3, 1.7, 2.1 | 2.2, 2.1, 2.3 |
| following other calls | 1.1, 1.9, 1.8 | 1.8, 2.5, 1.8 |

**A wrong guess:** that slower is always gentler. A longer replay keeps tens of thousands of goroutines alive for longer, and the slices of 20 to 35 ms that remain come about as often as the client's collector runs.
Those slices appeared with the collector off too, so it is not their only cause.

## A replay that got used to itself

When the lost node had the busiest table (`--leader`), the ratio was 1.4 to 3.6, and 4.4 to 10 on a slower host. The timeline showed a ramp: the p99 rose from 15 ms to over 100 for as long as the replay lasted.
The "usual" time was a mean of the last 260,000 calls, under two seconds at this load. So it followed the replay's own cost upwards, and the replay sped up. It now stands still during one. Four rounds, in turn, on 32 idle cores:

| | the leader killed | an owner killed | paused |
| --- | --- | --- | --- |
| 3a3f95b | **3.1, 2.2, 3.6**, 2.0 | 1.3, 1.1, 1.2, 2.0 | 1.4, 1.2, 1.3, 1.4 |
| the usual time stands still (**kept**) | 1.8, 2.0, 1.3, 1.9 | 1.2, 1.0, 1.8, 1.4 | 1.4, 1.2, 1.9, 1.2 |

The slower host was not tried again. The replay presumably lasts longer; that was not measured.

## What it costs

A call that arrives just after the shard is back stands in line for 0.75 to 2 s, and the line lasts one to six seconds, where a flood was over in about two. On a slower machine the margin is gone: with a fixed speedup of 3,
on 8-core machines whose p99 before the fault was 2 to 3.8 ms, the ratio was 1.5 to 5.3 after a kill and 6.5 to 38 after a pause (five runs each).

The first version gave up lost turns, so that a stall would not be followed by a burst. But calls that wait in a queue get no reply, and then only ticks bring turns: 1,600 a second. A model-run review found that; 9ca37ea bounds what is given up.
