# Whoever must queue for long waits on that one key, and keeps its turn

- **Problem.** Payments that queued for a fee account kept their merchants' rows, and could close their table. At three times what the account carries, bystanders' p99 was 5 s. With deadlines of 250 ms, a quarter of its commits remained.
- **Options.** A mechanism for each symptom; or one tail for each key's queue, where a call reserves nothing, may yield, and is ordered by its age and its deadline.
- **Choice.** The tail. It replaces the one that only newcomers had.
- **Deciding number.** At that load bystanders' p99 is 1.7 to 2.2 ms, against 0.7 ms when calm, and the account carries its full 410 a second.
- **Status.** It stands. [A later page](hot-keys-far-away.md) replaces the index of a crowd, and corrects the figure for a pile. At ten times the account's capacity the queues still work, but real processes [only near the target](#ten-times-the-load-is-the-collector) of twice the calm p99.

*The code of what lost.* 0acd722d has the variants for a jam's gate, and b805a334 those for `LockAvailable`. Environment variables select them. The other steps were a few lines each, and the commits from fd04ff6a on have most of them.

## The rule

Each key at which calls are stopped has a queue for each mode and standing. The queue knows its pace, and so whether it is *long*: whether a transaction that comes now will have queued for 100 ms in all.
A long or crowded queue keeps two calls at its front, which wait in the usual way. The rest stand in a heap, reserve nothing, and are not looked at.

- **They step aside, and may yield,** as behind any other long thing. No new kind of message was needed.
- **One that has yielded stands in the same heap,** by an `AWAIT`, and its retry has the age of the call that yielded.
- **A call with no time left to use its grant sinks to the back.** The context's deadline goes with each request.

A retry takes a while to come back, and we did not want to estimate how long. So each grant calls back one, and a later call takes the key if the front is empty. Its grant calls back one more.
The number on their way thus rises until it covers the redo, and falls when they begin to queue. With 0 to 40 ms of work between the two statements, the key stays over 90% busy and each payment yields about once.

## What each part gains

These are single runs in simulated time, with a round trip of 0.4 ms and a key that carries 400 a second (`lab/sim/world/hotkey_test.go`). Each row adds to those above it.

| change | where it shows | without | with |
| --- | --- | --- | --- |
| the tail, with yields, turns and deadlines | see the real runs below | | |
| a holder that has queued for 100 ms returns its gate's permit | payments that may not yield, at 10 times: bystanders' p99 (2.6 ms when calm) | 8.9 ms | 2.6 ms |
| a call takes its other parts back at the front, and not after its grant | `LockAll` over two tables: payments a second | 333 | 398 |
| a front of two, and not three | 25 merchants, at 1.2 times: p99 (7 ms when calm) | 28 ms | 19 ms |
| a call that is too old for the tail still makes the queue long | 25 merchants and the fee in one call, at 1.2 times (6.1 ms when calm) | 36 ms | 6.2 ms |
| time outside a gate does not count towards a long queue | a jam among a few keys: the others' p99 | 22 ms | 2.9 ms |

The time in a transaction's *earlier* queues has to count. With 25 merchants, at most 25 payments ever reach the fee account, which is 60 ms. The overload then piles up at the merchants, behind holders that no rule would call stuck.

At first any slow holder emptied a holders' tail into the ordinary queue, so that each call could hear of it. On starved cores such looks took a quarter of an owner's time. One run at ten times the load had a p99 of 1.5 s, probably for that reason. Those in a long tail know already, so now they stay.

## On real processes

Three alternating runs of 8 s each, before (6192f7f9) and after (49ba2682). One node and the generator shared four cores of a machine that ran nothing but such runs. Times are the bystanders' p99 to acquire, which is 0.6 to 0.85 ms when calm.

| `rowlock bench` | p99 before, ms | after | the key before, a second | after |
| --- | --- | --- | --- | --- |
| `fee --fees 480` | 2.9, 1.0, 0.9 | 1.2, 1.0, 0.9 | 393 to 404 | 395 to 401 |
| `fee` (1,200) | 1.6, 1.3, 1.1 | 1.8, 1.3, 1.4 | 386 to 395 | 400 to 409 |
| `fee --fees 4000` | 18, 11, 9.0 | 11, 8.8, 7.3 | 222 to 260 | 376 to 395 |
| `fee --own-rows=false` | about 1,500 failed | 2.7, 2.1, 2.4 | 383 to 389 | 404 to 410 |
| `fee --by-begin all --fee-call either` | 2.9, 1.0, 1.2 | 1.1, 1.1, 0.9 | 395 to 409 | 401 to 409 |
| `merchants --fees 480` | 3,441, 2,261, 2,425 | 1.3, 1.4, 1.2 | 391 to 402 | 401 to 407 |
| `merchants` (1,200) | 5,000, and 32 to 38 failed | 2.0, 1.7, 2.2 | 397 to 406 | 409 to 414 |
| `merchants --fees 4000` | 5,000, and 110 to 147 failed | 23, 14, 11 | 259 to 286 | 368 to 388 |
| `deadlines` | 22, 58, 41 | 8.4, 10, 10 | 92 to 107 | 376 to 380 |
| `deadlines --fee-call with` | 7.5, 12, 9.9 | 4.3, 4.1, 4.7 | 52 to 71 | 379 to 385 |

No bystander failed afterwards. With rows of their own, payments stalled the table before only when CPU was short: on three busy cores the p99 was 4.7 s at three times the load.

Through the public API a transaction costs about a millisecond of CPU, so those loads saturate four cores: the key carried 4 to 77 a second, before and after. So these runs, of e9719631, have a hold of 10 ms, at which it carries 87.
At three times that, with merchants, it carried 77, 84 and 86. The bystanders' p99 was 31, 13 and 12 ms, against 7.9, 4.9 and 4.4 when calm, and none failed. With 200 callers and deadlines of 250 ms it committed 74, 82 and 79 a second.
A stream has no deadline for each call, so its commands got `patience_ms`. That took `deadlines --public-api` from 56 commits a second to 196, 205 and 216, of 300, on three busy cores.

One more load had three tables with a hot key each and a fourth with none, all driven by one process, on eight cores beside other work. It ran once. Its times include the hold of 2 ms.

| times the keys' capacity | bystanders' p99 beside a hot key | in the fourth table | each key, a second |
| --- | --- | --- | --- |
| 0.5 | 6.1 to 6.4 ms | 6.2 ms | |
| 1.2 | 5.3 to 5.4 ms | 5.4 ms | 400 |
| 3 | 7.5 to 8.0 ms | 7.2 ms | 398 |
| 10 | 327 to 477 ms | 406 ms | 200 |

In the last row that process has 55,000 callers waiting. Since the fourth table suffers alike, the cause is not in the queues. We did not trace it further.

## A crowd

With 50,000 callers in one table, the ordered index of waits took 45% of a node's time ([the bug](bugs/a-crowd-is-served-at-a-fifth-of-the-rate.md)). We guessed that the tails' keys were all of it, and were wrong.
The shares are from one profile each, on a machine that others kept busy.

| step | the index's share |
| --- | --- |
| all keys in the tree | 45% |
| the keys of calls in tails, and of calls behind a range, in a hash set | 25 to 32% |
| every key that is not reserved there too, while no range comes | 15% |
| those hashed only when asked for, maps that shrink, and more waits used again | 14%, and the collector's 11% has gone |

Most of the cost was in short waits: with 700 transactions in flight a third of all calls meet a conflict, and each put 20 keys into a cold tree to reserve one.
A new range must find whom it confines, which no hash can do. So that set is bounded, and a table that sees ranges goes back to the tree.

`rowlock bench day --tables 1 --callers 50000 --nodes 1`, with the node on one core, served 18,500, 19,500 and 19,800 a second before, and 26,100, 26,700 and 33,100 after the third step.
In another series the last step took it from 24,100, 29,200 and 27,700 to 26,800, 31,000 and 30,100.

## A jam whose members begin with another key

Such a holder counted at its table's first gate, and [closed it](bugs/a-jam-among-a-few-keys-closes-the-whole-table.md). Now it waits outside [the hotspot's gate](hotspots.md) for as long as nobody wants what it holds.
Two simulated runs of each. Half of 4,000 transfers a second begin with a key of their own, and the last column is a table of 1,000 keys that are all hot.

| a holder that asks for a hot key | the others' p99, ms | transfers done | all hot, a second |
| --- | --- | --- | --- |
| passes, as before | 2,015, 1,941 | 3,600 | 2,505 |
| waits outside | 2.9, 2.9 | 2,150 | 1,395 |
| and counts at the first gate again once it is wanted | 57, 5.5 | 1,950 | 1,630 |
| waits outside only if others hold that key | 2.9, 2.9 | 2,820 | 1,964 |
| that, unless over a quarter turn out to be wanted | 1,741, 1,597 | 3,510 | 2,643 |
| **that, unless over half turn out to be wanted** | 2.9, 2.9 | 2,820 | 2,545 |

## A pile behind a settlement

A settlement that keeps every tenth key exact, among skewed transactions that may not yield, leaves a pile. We expected that to drain too slowly, but it already went at nearly the pace of its hottest key:
about 1,000 a second in one simulated table, where 100 callers get 1,200. What others noticed was the gate, which the pile's knot closed in the first second.
So a pile now goes to the hotspot's gate. In `rowlock bench pile` it is gone after 2.5 to 2.8 s, and was after 2.4 to 2.9 s.

| the others' p99 in the worst second, simulated | before | after |
| --- | --- | --- |
| `skewed` at 3,000 a second, after 8 s | 418 ms | under 1 ms |
| in one table, at 600 a second | 223 ms | under 1 ms |
| `skewed` at 8,000 a second | 1,267 ms | 323 ms |

A pile that has kept the first gate closed for 100 ms stays there. With two gates, `deep` worked off its pile at 13,100 a second in place of 15,000. Sending calls with hot keys from the one line to the other did not mend that.

## SKIP LOCKED on a sharded table

`LockAvailable` must return the *first* free keys. So workers with the same candidates all race for one key, and one wins in each round trip. Each loser asked all 64 shards again, which came to 745 requests for a job with 32 workers.
Now a loser goes on to the next key that it saw free, and for a second its client looks at only 16 candidates at first.
The table is of e9719631, where every call did so. That cost two more round trips where a thousand keys were held and nobody raced.

| `rowlock bench jobs`, a second | 4 workers | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| before | 446, 453, 525 | 367, 453, 438 | 132, 125, 143 | 56, 61, 70 |
| after | 446, 562, 541 | 1,534, 1,730, 2,129 | 1,186, 1,888, 1,523 | 537, 595, 888 |
| through the public API, before | 403, 394, 376 | | 131, 132, 160 | |
| after | 361, 459, 422 | | 682, 1,091, 992 | |

In single runs with 64 workers, going on alone took the rate from 114 to 202, and a short look alone to 799. Four windows from 8 to 16 keys, with a new look after 8 losses or never, all gave 1,250 to 1,600.
The rate still falls past some dozens of workers. Losers that jumped ahead at random would scale, but would skip free keys. Calls that share what they have seen would help only within one client. Neither was built.

## Other workloads

Three alternating runs of the same two commits, on a host that was short of CPU, so they show only that nothing has changed much.

| | before | after |
| --- | --- | --- |
| `night`, p99 in ms | 30, 17, 17 | 78, 17, 8.7 |
| `convoy --one-in 20`, p99 in ms | 57, 17, 15 | 51, 16, 11 |
| `rings`, p99 in ms | 14, 19, 20 | 14, 14, 35 |
| `herd`, the stall in s | some failed, 1.1, 3.8 | 0.4, 3.0, 2.9 |
| `hot`, a second | 3,922, 8,233, 6,612 | 3,320, 8,054, 11,063 |
| `hot --callers 512` | 7,063, 8,932, 8,328 | 6,458, 11,567, 12,068 |
| `deep` | 6,991, 9,702, 8,002 | 7,024, 8,955, 9,502 |
| `skewed --callers 1000` | 12,448, 14,839, 13,764 | 13,507, 15,118, 15,900 |
| `skewed --callers 10000` | 20,488, 22,618, 23,679 | 24,454, 23,658, 21,466 |
| `skewed --private --callers 1000` | 10,917, 11,401, 11,119 | 11,167, 10,806, 9,677 |

## Deadlines and stalls

The oldest in an overloaded queue are always just short of being too late, so a stall between a turn and its commit wastes that turn. In simulated time, at an owner that lost a quarter of its time in stalls of about 40 ms, 485 of 1,898 grants came too late.
Now a call must have a twelfth of its age to spare, up to a second, and under one in 200 do. The cost is that a call in the last 8% of its time goes behind others, though it might have made it.

## Ten times the load is the collector

With `GOGC=off` in node and generator, `fee --fees 4000` had a p99 of 3.0 ms, against 8.3 with it and 2.4 when calm, on a busy host. Most of that was the node's: it marked 20,000 waits for 50 ms in every 1.3 s.
So a node with over 32 MiB to mark now allows 256 MiB of garbage, as an overloaded one does. A sixth of its garbage came from one closure, and has gone in the same commit.

Three alternating runs of 20 s, on a machine that ran these four side by side, each with four cores for the node and four for the generator:

| the bystanders' p99, ms | calm | 532422bb | e6c489aa |
| --- | --- | --- | --- |
| `fee --fees 4000` | 0.75 to 1.1 | 2.9, 2.5, 2.4 | 1.8, 1.6, 1.4 |
| `merchants --fees 4000` | 0.65 to 0.96 | 21, 6.5, 5.0 | 7.0, 3.3, 3.4 |
| the node's peak memory, MiB | 60 | 200 to 225 | 385 to 405 |

So `fee` is at 1.7 to 2.3 times the calm run beside it, and `merchants` still misses the goal of twice. There over one bystander in 100 meets a payment, and needs three round trips in place of one: the call that yields returns only once its withdrawal is confirmed (rule 2.2), and then its transaction releases. The generator also marks 20,000 stacks.

## What is left

- **The front does not yield.** With only 25 merchants it always holds three of them, and their other users' p99 is 1.9 to 2.7 times its calm value. With one `LockAll` over two tables, at 1.2 times the load, it was 8 times in the first seconds.
- **A transaction that may not yield** keeps its rows while it queues. `rowlock table --max-queue` bounds for how long.
- **A key that each holder keeps for over 100 ms** has long holders, and no long queue. Its waiters yield three times without keeping a turn, and then keep their locks.
- **The lock table has grown** from 4,250 lines to about 4,950. The tail did not replace gates, hotspots or the wake queue: those hold back calls whose keys are free, which no queue for a key can do.
