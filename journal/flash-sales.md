# Callers that time out by the thousand are told to pause

- **Problem.** 15,000 buyers reached 12 items within 1.2 s, with a lock timeout of 300 ms and immediate retries. Orders that shared no row with them had a p99 of 0.8 to 2.6 s, against 1.2 ms before, and the jam outlasted the sale.
- **Options.** Make a doomed wait cheap at its owner; let it wait in its client; or slow the retries, by a backoff or by what the owner measures.
- **Choice.** The first and the last. Neither is enough alone.
- **Deciding number.** The orders' p99 is 4.1 to 7.1 ms where the owner can carry the first attempts, and 76 to 220 ms where it cannot. Nobody fails, and the jam ends with the rush.
- **Status.** It stands. The goal was three times the calm p99, and is [missed](#what-is-left). Where the owner cannot carry the rush, [a line in the client](a-line-for-a-rush.md) has since been added.

*The code.* 581543c7 has the first pause, which lost to that of 366d985a. The variants without one part are a changed line each. All measurements and checks here were model-run.

## The cause

Each attempt took two locks, queued for a third, had its edges reported, was withdrawn and released. That is 50,000 attempts a second, at 25 to 35 µs each under one shard's mutex.
Once the owner lagged, each hand-over of an item waited for that lag. So the queues hardly drained, and the timeouts went on. The profile was flat, and no step of it was over a tenth.

3df8beb bore up to 97,000 timeouts in the same sale, with a p99 of 3.0 and 9.4 ms. It did not slow them, so we take it that its attempts were cheaper. We did not bisect.

The rate of attempts is the number of buyers over their timeout. So a cheaper attempt only moves the cliff: with 50 ms it would be 300,000 a second.

## The rules

1. **The answer to a withdrawal carries a pause,** and the client holds back the end of that transaction's `Release` for as long. The call has failed on time, and the locks have gone. A caller that pauses holds nothing, so no edge is missing.
2. **The pause is the shorter of two.** A node lets 2,000 retries a second through, after a burst of 1,000. And a queue knows how many callers pause for it, and its pace, so it knows when it will have room.
3. **The tail of a queue has no edges while the queue moves.** When it last granted a call, nothing was in the way of the rest. They are reported once a grant is late and the key's holder waits, or after 100 ms.
4. **A call that is about to time out stays in the tail,** once others have timed out in its queue. Lock timeouts are now sent to the owner for that.

Why the release? No client can tell a retry from new work. We thought of recognising one by its first keys, but buyers and orders begin with the same rows, and a wrong guess would fail an order.
The end of a transaction that has timed out is the one place where only a buyer waits. It is the same for `Run`, `Begin` and the public API.

**The cost** is that a caller who does not retry hears of its failure from `Run` up to 2 s late, while its node sees thousands of timeouts a second. So the pause takes at most half of what a context has left.

## Each part alone

The sale has 18,000 orders a second beside it, on three nodes. The first rows are from the trial that found the fault, on a quiet machine.

| | the orders' p99 during the sale, ms |
| --- | --- |
| b8a2a260 | 794 to 2,640 |
| the lock timeout sent as a deadline | 1,585 |
| all edges reported only after 1 s, which hides deadlocks | 344 |
| `Run` backs off before it returns `ErrTimeout` | 20 |
| each client sends four such calls for a key, and the rest time out in it | 3.5 to 4.7 |

The last was as quick as what we kept. But its waits have no edges, hold others up without yielding, and lose their order, and its bound grows with the clients.

For the next table, two such sales ran side by side, on 16 hardware threads each. That leaves the owner at the edge of what it can carry, and so shows each part's share.

| | the orders' p99, ms | buyers that finished in 12 s |
| --- | --- | --- |
| rules 3 and 4 alone | 422, 5,990, 8,320 | 7,000 to 9,800 |
| rules 1 and 2 alone | 250, 260, 282 | all, after 6.8 to 8.3 s |
| all four, in 12 runs | 4.0 to 135, and 22 in the median | all, after 5.0 to 6.5 s |

With a machine of 32 threads to itself, the sale was run in two series:

| | the orders' p99, ms | the last buyer, s |
| --- | --- | --- |
| just after rule 4, on one machine | 4.8, 4.1, 5.4 | 4.5 to 5.3 |
| the same with no timeouts | 3.2, 3.3, 3.5 | 4.7 to 4.9 |
| 23c7237a, on another | 76, 125, 7.1, 5.0, 175, 81, 196, 157, 220, 86 | 5.2 to 7.7 |

In the bad runs the two seconds of the rush are slow, and mostly the one in which those who paused for 2 s come back. The others have a p99 of 1 to 7 ms.
We could not tell whether the second machine was slower, or the code had become so: on our own, which was busy, both versions had 150 to 240 ms.

In the simulated world, six items get 7,200 buyers, and a message costs an owner 6 µs. The orders' p99 there is 151 ms without the pause, and 3.1 ms with it, as when calm.

## Wrong guesses

- **That the present pace would do for the pause.** The rush itself slows the hand-overs, so callers stayed away too long, and came back in a wave after 2 s. With a timeout of 40 ms an item sold at 365 a second, of 399. By the best pace of late it sells at 387, and with rule 4 at 393. A margin of a quarter for the estimate was then needless.
- **That rule 3 would remove most edges.** In a queue by age, whoever times out is at the front. So each call was still looked at, indexed and reported just before its withdrawal. That is why rule 4 exists.
- **That a queue has stopped when four hand-overs are missed.** On a busy machine that happens often, and each time the whole tail was reported. Now the holder must also be known to wait. A cycle through a tail ends within 25 ms, and would take 102 ms by the time limit alone.
- **That a queue sees its own grants.** A `LockAll` changes queues when it asks early for its other parts, so its first queue seemed to have stopped, and items sold at 300 a second. To count those grants in that queue's own pace made it long, and a call was then passed 65 times. So the pauses keep a pace of their own.
- **That a trickle for each shard would do.** The items of a sharded table had one each, and the longest pause was 68 ms.
- **That a node which is behind should lengthen its pauses,** to 200 times its delay. In the simulated world, at 8, 9 and 11 µs a message, the p99 was 8.6, 24 and 183 ms with that, and 9.0, 23 and 175 without.
- **That those who pause should count towards a long queue,** so that its members yield. It changed nothing.

## Other shapes and workloads

`rowlock bench sale` has 10,000 bystanders a second, whose calm p99 is 1.2 to 1.7 ms. Nobody failed in any run. These ran two at a time too, except the second and the last.

| `rowlock bench sale --duration 4s` | the bystanders' p99, ms | items sold in a second |
| --- | --- | --- |
| `--patience 0`, so no timeouts | 8.0, 6.2, 4.2 | 4,340 to 4,450 |
| as it is | 5.8, 20, 12 | 3,800 to 4,250 |
| `--by-begin all` | 5.2, 22, 5.9 | 4,060 to 4,560 |
| `--own-clients` | 4.2, 4.5, 23 | 4,040 to 4,380 |
| `--patience 50ms` | 12, 9.9, 5.4 | 3,560 to 4,150 |
| `--public-api --fees 6000 --items 6 --rate 3000` | 5.0, 4.4, 4.0 | 1,890 to 1,940 |
| `--by-deadline` | 19, 13, 197 | 2,400 to 3,700 |

These are three alternating runs, four at a time on eight threads each:

| | b8a2a260 | 4dbc9f1b |
| --- | --- | --- |
| `hot`, a second | 16,900, 18,000, 17,600 | 18,100, 17,600, 19,900 |
| `deep`, a second | 11,500, 11,800, 12,000 | 12,100, 11,300, 11,800 |
| `convoy`, p99 in ms | 2.2, 2.0, 2.0 | 1.9, 2.0, 2.0 |
| `fee --fees 4000`, p99 in ms (0.7 when calm) | 3.9, 2.8, 3.0 | 2.8, 3.2, 2.8 |
| `merchants --fees 4000`, likewise | 9.5, 4.4, 4.3 | 4.3, 4.3, 6.6 |

Of 30,000 simulated seeds, eight failed before and eight after.

## What is left

- **The rush itself.** Even patient buyers take the p99 to 2.6 times its calm value, and each that times out adds a withdrawal, a release and a second attempt. Together they take three quarters of the owner's reading thread on our machine. An owner that cannot carry them is overloaded until they stop, for a second or two.
  An owner could decline to queue a call that is sure to time out, which would save about half of that. Its client would then have to ask again once anybody waited for its transaction. That was not built.
- **Retries that cannot be slowed.** A deadline on each attempt allows a pause of 0.25 s, and a retry within one transaction none: [that bug has since been fixed](bugs/retries-under-deadlines-are-hardly-slowed.md).
- **An account at ten times its capacity** still costs its bystanders four times their calm p99, and six times with merchants, if node and generator share cores. That is the collectors, which mark 20,000 waiting callers. With `GOGC=off` in both, single runs had 0.97 and 2.1 ms, against 2.3 and 3.6, and 0.96 when calm.
  With cores of their own and one of the two collectors on, they had 1.2 to 1.3 ms and 2.4 ms. With both on, five runs on another machine had 1.7 to 2.7 ms and 3.7 to 7.2 ms. In the sale, `GOGC=400` gave 5.9 and 6.9 ms against 7.4 and 22 on a busy host. A node now [collects less often while its heap grows](#fewer-collections-in-a-rush).
- **Calling callers back** when their queue has room would spare the retries that come during the rush, a quarter of its attempts. It needs a new message, and state for each caller at both ends. It was not built.

## Fewer collections in a rush

A node allowed 16 MiB of garbage until it had 32 MiB to mark. So while buyers piled up it marked them every 0.3 to 0.6 s, for 10 to 34 ms each time, and freed little. That is 3% of the rush, and so all of a p99.
Now, if the part of the heap that has pointers has grown by 4 MiB since the last collection, the next comes only after eight times the heap, or 256 MiB.

With 5,000 buyers a second for five items, on two cores, a node collected twice where it had five times. Its peak RSS was 93 MiB, against 71. The p99 on that busy machine was 6 to 28 ms either way.
A first version wanted growth by 8 MiB, half of the allowance, and never applied: Go begins a collection well before the allowance is used.

On a quiet machine of 32 cores, in three alternating runs of 3 s, the bystanders' p99 was as follows, in ms. It is about 1.1 when calm.

| | before | now | and no collection in the generator | nor in the nodes |
| --- | --- | --- | --- | --- |
| `sale` | 9.8, 6.5, 6.2 | 5.2, 9.5, 6.0 | 5.6, 3.9, 8.1 | 7.6, 4.4, 6.2 |
| `merchants --fees 4000` | 5.6, 3.6, 4.1 | 3.1, 3.4, 2.8 | 2.4, 4.5, 2.2 | |

So the rule helps beside an overloaded merchant, and costs 25 to 55 MiB. **In the sale it does not show, and to blame the collectors was a wrong guess:** with none at all the p99 is still four to seven times the calm one.
What remains is presumably the owner's one reading thread during the rush. The next step is to see that in the breakdown of the slowest 1%, and then to decline doomed waits, which is still not built.

## Would it help to decline doomed waits?

Buyers without a timeout have no doomed wait, so they show the most that declining could gain. These are `rowlock bench sale --duration 3s` on six cores of a busy machine, whose calm p99 was 0.32 to 0.41 ms in all but one run.

| | the bystanders' p99, ms | a request's p99 in its owner, ms |
| --- | --- | --- |
| as it is | 1.3, 1.6, 1.7, 1.7, 1.9, and once 12 | 0.07 to 0.26 |
| `--patience 0` | 1.5 | |
| `GOGC=off` in all processes | 1.0, 1.1, 1.2, 1.2, 1.3 | 0.10 to 0.13 |

So where the owner carries the rush, declining gains nothing, and it was not built. The slowest 1% spend about 2 ms under way, and next to none of it in the owner. Here the collectors do show, as a third of the p99, and without them it is about three times the calm one.

**Where the owner cannot carry the rush, the goal is missed by far.** The sale of 15,000 buyers beside 18,000 orders a second ran ten times on a machine of 32 threads, twelve for each, with all of them busy.
The orders' p99 was 252 to 338 ms, against 2.3 to 3.1 before the sale. Nobody failed, and the last buyer finished after 6.5 to 8.1 s. One run on six faster cores had 2.8 ms, against 2.7.
Declining might move that edge, and is still untried there.
