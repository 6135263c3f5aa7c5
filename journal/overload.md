# Overload: the owner says when it is behind

- **Problem.** At twice its peak load a node should keep 80% of its rate and miss no deadlock, and rings stood for 2.8 to 6.4 s.
- **Options.** The client judges by its own round trips; the owner measures each request's delay; or it does so only while it has had no rest.
- **Choice.** The last. Clients narrowed their windows on the owner's word.
- **Deciding number.** The slowest ring took 0.32 s. The rate was 0.51 to 0.66 of the peak, so the 80% was missed.
- **Status.** It is replaced by [credit](credit.md).

*The code of what lost.* The first two options are in 1eb749f, the late narrowing in 1417408, and this design in 3df8beb. The fixed window and the other variants have no commit.

## The problem

At twice its peak load a node should keep 80% of its rate, and miss no deadlock. The [first window](backlogs.md) let a round trip grow to 100 or 250 ms before it shrank, because
a client cannot tell the owner's delay from its own. Each hop of a probe paid that, and on one overloaded core rings stood for 2.8 to 6.4 s.

## Options

1. *The client's own round trip, with loose thresholds.*
2. *The owner measures how long each request was on its way,* as the excess over the least difference of the two clocks so far, and flags its replies. Built in 1eb749f beside 1.
3. *The same, but only while the owner has had no rest, and believed only after 50 ms.* **Chosen.** By reasoning, 2 alone would take a slower route or one stall for an overload; that was not measured.

`uniform` on one server core, offered twice its peak for 3 s; three rounds on 32 quiet cores.

| | thousand txn/s | slowest ring, s |
| --- | --- | --- |
| its peak | 124, 131, 107 | |
| 1 | 41, 41, 40 | 4.7, 2.8, 6.4 |
| 1, refusing after 0.1 s and not 0.5 | 36, 54, 55 | 3.9, 5.3, 4.6 |
| 2, with a threshold of 5 ms | 73, 68, 77 | 0.48, 0.25, 0.19 |
| 2, with 2 ms, refusing after 0.1 s | 63, 60, 99 | 0.10, 0.13, 0.08 |

With 3, over 8 s, it kept 0.51, 0.63 and 0.66 of its peak, and the slowest ring took 0.32 s. **The 80% is missed.** The owner's core is full, so each transaction costs it more than at the peak. [Why](#the-rate-under-overload-still-missed).

**When to refuse.** By the age of the oldest in line, a client refused everyone until the line was empty and then nobody for two seconds, and it mistook the backlog of a failover for an overload.
It now refuses once the line has grown for a second and would take a second to drain, and then keeps it to a quarter of a second's worth.

**Fewer packets.** While round trips stay 3 ms over their shortest, a client keeps its requests back for a quarter of that excess, and writes them together (d462e60). On one-core owners that gave
37 to 39 thousand a second against 33 with 2 owners, nothing with 4 or 8, and 255 to 275 against 228 with 32. Those are two runs each, one version after the other.

## Hundreds of clients, and those that come second

**Problem.** With 400 clients on [200 machines](earlier-runs-at-scale.md#recorded-histories), cycles stood for up to 16 s at one overloaded owner. So they did in two spells of the soak, where calls were also passed over for seconds.
Real runs were too noisy to tell the causes apart, so the simulator's nodes got a cost for each message (97075b1). It showed three, and one was news: **four clients were enough**, if their transactions came to that owner second.

    go test ./lab/sim/world -run 'Overloaded|SentAgain|Dial|Stall|Route' -v

| a message costs 100 µs; twice the load | before: share of capacity, aborts, slowest ring | after |
| --- | --- | --- |
| 4 clients, first calls | 0.87, 0, 0.29 s | 0.96, 0, 0.21 s |
| 4 clients, second calls | 0.76, 16, 3.3 s | 0.99, 0, 0.57 s |
| 200 clients, first calls | 0.66, 5, 3.1 s, and 7 never broken; 1,950 new connections | 0.85, 0, 0.59 s; none |
| 200 clients, second calls | 0.64, 13, 2.7 s | 0.86, 0, 0.80 s |
| 50 µs, and the connections of 20,000 waiters break | 10 s; 156 new connections | 0.28 s; 8 |

"After" is ae29f48, and the code just before 4ac328f for the last row. What it took:

1. **The window goes down to one call.** Its least was 16, and a thin link never had as many out. Asking for an echo each time that it filled then cost a third of the owner's capacity (0.55, not 0.86), so a client first gives the owner time to answer.
2. **A gate for transactions that have begun.** They cannot wait in a backlog for seconds, since they hold locks, and a cycle that their call closes cannot be seen meanwhile. They go ahead of the backlogs, and are refused
   after half a second. Refusing them at once was reasoned against: a hiccup would fail them. Even so the first version did, on a starved machine at 300 transactions a second. So an owner now says that it is behind only if its queue is 128 requests long.
3. **A new connection proves nothing.** Each renewed the lease, sent everything again in a shuffled order, got no reply because those calls wait, and was replaced 300 ms later. So a cycle stood with its leases alive.
   Now the order is kept, the owner says every 64 requests how far it has read, and a shard counts as away until it has read them all. With 80,000 waiters that still lost leases, so calls that hold nothing go again through the window.
4. **Sweeps when hops are slow.** At 100 ms a hop a ring of 8 needs 3 s of probes. A probe that has queued for 25 ms now calls for a sweep, and probes cost more while the owner is behind.
5. **A machine can be behind while its node is idle.** On two-core machines the node had 0.65 of a core and rested often, while requests stood for 100 ms in the network's stack. So it also looks at the machine's idle time, but only while requests are late.
   With 400 clients on 12 machines, this and the dearer probes together took the waiters from 8,000 to 1,500, and the longest cycle from 2.07 s to 0.91, in one run each.
6. **Those who joined before the overload was known are refused after 2 s.** They had waited for up to 5.8 s in the simulator, and 8 s on real processes.

A model-run review found four holes in the gate, each now a test in `gate_test.go`. The worst was that two calls at once passed both backlog and gate.

## A stall in the middle of a flood

[The independent check](checking-the-promises.md#an-overloaded-owner) gave an owner a sixth of a core, 20,000 waiters and several times its load. One pause of its collector made 200 clients dial it, 1,100 times a second, and it never recovered.

| | live transactions that lost their lease there, one run each | idle holders of 200 that did in the simulator |
| --- | --- | --- |
| 27d23b8 | 3,555 | 200, when a busy owner stalls for 0.5 s |
| dial more slowly after a strain or a replaced connection | 3,053 | 0; but 200 when the flood and a stall begin together |
| and shut the window while calls are 100 ms overdue; dial after 600 ms, not 300 | 1,157, after 26 s without trouble | 3 in the second case |
| 60 ms, and one slow round trip does not count as the new usual (81761d6) | 21, all of one client | 0 in both |
| and dials at most 160 ms apart (0f0f257) | 0, which may be chance | 0 in both |

**A wrong guess:** that the dials were the cause. They kept the collapse going, but it began with what clients sent to an owner that was stalled, and so could not say that it was behind.
Dials 320 ms apart went too far: a break of 990 ms could then cost a lease. Shutting the window on lateness alone refused 3,452 of 24,000 calls on a route that had only become slower, so 16 slow round trips in a row make a new usual.

## Breaks in the middle of that flood

The same check, with each of four client processes cut off for 0.9 s, four times. That leaves 570 ms of the lease for the owner's delay before the break, the next dial, and two passes through its queue. One run each, on 14 cores of a busy machine:

| | live transactions that lost their lease | cycles over 2 s | longest in the owner's queue, but for a herd's waking |
| --- | --- | --- | --- |
| 514c8c7, four runs | 348, 0, 739, 18 | 4, 0, 0, 0 | 375 ms in the last |
| the collector started early (58b56a0) | 146 | 0 | 448 ms |
| and a window of one that rests (379ff0b) | 1 | 0 | 385 ms |
| e06d641, on 16 cores, with other fault runs on the rest | **1,288** | 0 | not measured |

So **this check still failed** ([until later](#where-the-lease-went)), and single runs differ too much to show that either change helped. In every run, thousands of calls also failed as "does not answer". Without the breaks, e06d641 passed.

**The collector.** One cycle made the polling thread mark for 220 ms, and we took that for the cause of a stall of 1.2 s. 58b56a0 started cycles at a quarter of the way to Go's own goal, and assists fell to 27 ms at most.
**But the stall stayed**: it was 20,000 waiters woken at once, which had set off that cycle. See [herds.md](herds.md).
It also had a price that we had not measured. It looked at the heap every 250 ms when calm, so a sudden burst ran on to the far goal: one call of 8 million keys grew an owner by 1 to 39 MiB in twelve runs, against 2 at most without it.
`TestASettlementRetainsOnlyTheBudget` caught that about one time in six. With no gain shown, it is removed.

**The window.** With 200 clients even one call from each kept such an owner 300 ms behind. A window of one now stays shut for twice the time by which a round trip passed 50 ms.
The first version kept asking for echoes meanwhile, and the simulated owner did 0.72 to 0.81 of its capacity; without that, 0.81 to 0.88, against 0.83 to 0.90 with no rest.

**Forks.** A transaction with several calls out took any that was 10 ms old for a waiting one, and sent forks and probes. It now allows an owner that is behind twice its queue, and such transactions get 0.97 of the owner's capacity, not 0.63.

## Where the lease went

We logged each of the check's 816 reconnections, and profiled the owner. Medians in ms, in the first and the last run that logged them:

| | lease left at the break | until the dial that worked | that dial | HELLO | lease left at the welcome | the least left |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,401 | about 1,000 | 39 | 40 | 318 | 25 |
| after | 1,406 | about 915 | 24 | 19 | 449 | 243 |

**A wrong guess:** that HELLO stood in the owner's queue, and a renewal after it. The welcome itself renews the lease, and a new connection has its own goroutine. That waited up to 0.1 s for the *mutex*,
since a poller that never rests is mostly preempted with it held. And the breaks were only one of three causes:

1. **The way back was slow.** The poller now yields to new connections (86b4ceb). A dial that fails is repeated after 40 ms once the break is 0.75 s old.
   A client counted the wait for a busy owner's reply as deafness, and took it off its lease, so the queue was paid twice. It is now allowed the 0.2 s that an idle link has anyway (1c79f53).
   The owner also took a new connection's first delay for the usual one, and so did not tell that client that it was behind (955873b).
2. **The check's last second, with no break near.** 200 holders of one key each release together. None was large enough to be [paced](herds.md), so 20,000 releases came back, and the queue was 1.1 s.
   While its queue is over 50 ms an owner now paces these too, at 256 calls in the time that a request is queued. Pacing them over the usual second left a queue of 0.8 to 0.9 s: that is more than this owner can do.
3. **The collector.** A cycle came every 6 s, took 1 to 2 s, and took the queue from 0.08 s to between 0.2 and 0.98. If a break began then, the lease was already short. A swamped node with over 32 MiB of heap now allows up to 256 MiB of garbage (9ad47a4).
   That left one cycle in the flood, not six, and the heap reached 147 MB, not 90. **It makes them rarer, not harmless.** A fifth of the garbage came from parsing the machine's times, and an eighth of the CPU went to sweeps over waiters that hold nothing (9c24743, 4c61a17).

**"Does not answer."** A client gives up on a shard after 1.25 s. It counted from the last request before the break, and now from the break, unless the owner had been silent. It counts until the owner has read all that was sent again.
If an owner that is behind used up the rest, 1c79f53 called the error "overloaded", which the checks excuse.

**That was a mistake: it renamed the failure.** The independent check marked those errors, and found 1,500 to 2,700 in each of 20 simulated floods with breaks, and none without. Some were said of an owner that was dead.
So the last column below, and the count of "does not answer" after it, prove nothing from that row on. The old name is back, and an owner that is in touch and has lately been behind now gets 1.75 s.
In the same 20 floods no call fails so. Two still cost an idle holder its lease, as before, and in one a ring stood for 2.4 s, where it had been 2.01.

Every run, in order, on 8 cores of a busy machine. Each row adds to the one above; those between the hashes are drafts, with logging.

| | transactions that lost their lease | waits on a cycle over 2 s | other `ErrUnavailable` |
| --- | --- | --- | --- |
| 7c7c94e, with logging; the second under a profiler | 0, **69** | 0, **2** | **3,212**, **6,516** |
| 760937c, the same but for other work; run later, between the last six | **14** | **2** | **4,673** |
| count from the break | 0 | 0 | **3,564** |
| quicker dials, the mutex, "overloaded", small holders paced | 0 | **2** | 0 |
| the usual delay kept | 0, 0 | 0, **4** | 0, 0 |
| a swamped owner's herd at 4,000 a second | 0, **132** | **2**, 0 | 0, **576** |
| that by its queue, cheaper sweeps, the allowance for deafness; under a profiler, with tests on the clients' cores | **403** | 0 | **2,095** |
| the machine's times; under a profiler | 0 | 0 | **80** |
| the collector; "overloaded" of an owner that answers slowly | 0, 0 | 0, 0 | 0, **8** |
| **1c79f53**: and of one that was slow before the break. Six runs | 0 in all | 0 in all | 0 in all |
| 1c79f53, without breaks | 0 | 0 | 0 |

    go test ./lab/sim/world -run 'InAFlood|SmallHolders' -v

| simulated, 200 clients and 20,000 waiters | before | after |
| --- | --- | --- |
| half are cut off for 0.9 s in a flood: idle holders that lose their locks; calls told "does not answer" | 1; 3,257 | 0; 0 |
| the same for 0.999 s, which **still fails**, and so is not among the tests | 37; 3,903 | **6**; 0 |
| the 200 holders release together: idle holders that lose their locks | 198 | 0 |

Those six had 1.14 to 1.20 s of lease left at the break, and fifty dials and HELLOs took the owner 0.16 s. In the simulator a HELLO has no priority.

**Tried in the simulator, and not kept.** Renewing up to 0.1 s earlier at an owner that is behind saved none of the six, and took its rate from 0.81 to 0.88 of capacity down to 0.68 to 0.76.
Refusing at the gate after 0.3 s, not 0.5, would leave a cycle more time for a break. But it cost two leases in `TestScoutsThatAreAllTakenBackAtOnceCostNoLease`, which has only 89 ms to spare as it is.

**Not built.** Doubt in place of an abort: rules 17 and 18 give that only to a longer lease. HELLO with the greeting: it would save about 20 ms, and the greeting is what shows that a new connection is worth having.

**What it costs when calm:** nothing that three runs of `night --inside 0.1` each, in turn, could show. Bystanders' p99 was 1.5, 2.4 and 3.9 ms before and 2.1, 1.7 and 2.3 after; the servers' CPU for a transaction 80, 92 and 99 µs, and 92, 81 and 90.

## After the independent check: better, and still failing

| the check with breaks, on 14 cores | transactions that lost their lease | waits on a cycle over 2 s | calls given up |
| --- | --- | --- | --- |
| f521f47; cb35076. Both independent | **36**; **50** | 0; **9** | **54**; **43** |
| with [the time in the queue given back](leases-on-the-link.md#giving-back-the-time-in-the-queue), four runs, the simulator on the other cores for the first ones | 0, **24**, 0, 0 | 0, **2**, **2**, 0 | 0, **126**, 0, 0 |
| that, independently, at 3a3f95b and at 6cba69c | 0, **3** | 0, **those of two cycles** | 0, **162** |

The simulated break of 0.999 s now passes, and is a test. In the run that lost 24, the calls were given up with the break's own error, so those clients had not been welcomed back 0.35 s after it ended.
We think that the owner was collecting, but did not measure it. The cycles stood for 2.02 and 2.10 s. So few runs cannot show that this check fails less often than it did.

## The rate under overload: still missed

In a profile the owner's own work took as long for half the transactions, and its system calls took less. It has ten times the lock memory in use, so we think that it misses its cache; that was not measured directly.
The generator also stalls for 0.1 to 0.3 s at a time, collecting the stacks of the goroutines that wait. Thousand transactions a second at twice the peak, in three rounds; each group of rows is one sitting.

| | | | |
| --- | --- | --- | --- |
| its peak | 170 | 149 | 173 |
| as it is | 83 | 90 | 91 |
| a fixed window of 128 | 125 | 140 | 147 |
| shrink it when a round trip takes over 3 ms, while strained | 112 | 113 | 114 |
| | | | |
| as it is | 85 | 86 | 77 |
| a backlog of 4 ms, not 250 | 64 | 88 | 90 |
| that, and the generator's `GOGC` at 800 | 94 | 101 | 109 |
| | | | |
| as it is | 91 | 91 | 89 |
| at most about 128, but only once overloaded (1417408) | 100 | 95 | 106 |

Only the last is in the history; the others were a few lines behind a switch. A fixed window meets the target or nearly, but allows a link 128 calls a round trip, which is 12,800 a second at 10 ms, and holds back a burst that a healthy owner could take.
Narrowing it late gained a tenth, where the peak itself varies by more, and was removed in 27d23b8.

**A wrong guess:** that the harm was done in the first second, so that a window should start narrow. Starting at 2,048, 512 and 128 kept 0.60, 0.59 and 0.75 of the peak in one round, 0.87, 1.12 and 0.86 in the next, and 0.61, 0.61 and 0.45 in the third.
The generator was 60 to 180 ms late in all of them.

## What still stands

- An owner that is starved of CPU *and* flooded passes that check, with breaks too, but has little to spare. A break that begins while its collector runs, or lasts the full second, can still cost leases. Its clients are then told.
- A cycle that has waited half a second at the gate and then meets a break can pass 2 s. Since sweeps became cheaper, the longest in the runs that logged it was 1.94 s.
- A transaction that has locked 1,000 keys is never held back.
