# Flow control: credit from the owner

- **Problem.** Clients guessed how busy an owner was, with a window, a trend and means of round trips, and the owner guessed too, from their clocks and its machine's idle time. Calls were refused in four places, and a starved owner still lost leases.
- **Options.** Keep those windows; use a fixed one; or let the owner say in each reply how much may be sent.
- **Choice.** Credit. The owner sizes one pool from its own idle time and its own count of calls, and says when it is overloaded. One function refuses, and only on that word.
- **Deciding number.** 200 clients near the limit of one core: a p99 of 38 to 72 ms and none refused, against 138 to 713 ms and some refused in one run of three.
- **Status.** Credit stands. Its one pool, sized from idle time, is replaced by [credit for each link](credit-by-wait.md), which also has the later figures for overload and for the flood with breaks.

*The code of what lost.* The clients' windows are in f1a230e. The fixed window has no commit.

At 4a4d989, `owner/credit.go` and `holder/credit.go` have these rules. The windows are at f1a230e, and [overload.md](overload.md) tells their story. Credit came in bd37db1.
A fixed window is `owner.Link.MostCredit` with the pool ignored: one line in `giveCredit`, which was never committed.

## Figures

On a 32-core virtual machine that ran nothing else, three rounds in turn. The owner has one core, and the generator 24 or 28.
The second column also has the other changes of those days: calls that span shards, several owners on a node, and the pool of drivers.
Credit was then worth 20 ms, not 40, and but for `uniform` the answers to releases [waited for a ride](fewer-frames.md). **The figures have not been taken again since.**

    rowlock bench uniform --nodes 1 --server-cores 0 --generator-cores 8-31 [--rate R] [--clients 200] [--rings 5]

| | the windows | credit | a fixed window of 128 |
| --- | --- | --- | --- |
| twice the peak: completed over the peak | 0.56, 0.75, 0.58 | 0.57, 0.49, 0.55 | 0.65, 0.54, 0.61 |
| the same, in a later sitting | 0.50, 0.46, 0.47 | 0.60, 0.44, 0.39 | |
| its slowest ring, s | 0.25, 0.45, 0.22 | 0.15, 0.66, 0.23 | 0.20, 0.30, 0.23, in the first sitting |
| 200 clients, 50,000 a second: p99, ms | 713, 138, 214 | 38, 46, 72 | |
| and refused | 574, 0, 0 | 0, 0, 0 | |
| 200 clients, 90,000 a second: thousands completed | 50, 51, 60 | 71, 37, 61 | |
| `night`, four one-core owners: p99, ms | 7.5, 5.5, 7.8 | 3.5, 4.3, 4.8 | |
| `rough-night`: p99 of those who need no lost shard, ms | 8.7, 9.7, 6.2 | 5.3, 6.2, 7.0 | |
| `hot`, 32 callers: thousands a second | 14.4, 14.6, 13.6 | 14.2, 12.6, 13.7 | |
| `uniform`: thousands a second | 254, 240, 235 | 224, 212, 222 | |

**`uniform` is a tenth slower, and we have not found out which of those changes did that.** Credit alone did not on one core: 191,600 before and 190,700 after, in one run each.
The fixed window is a little ahead with four clients. But 200 clients would have 25,600 calls out at an owner that stalls, and one client 100 ms away could make only 1,280 a second.

In the simulator an owner's time is exact. There, 200 clients at twice its capacity completed 0.87 and 0.90 of it, where the windows did 0.83 and 0.86.

    go test ./lab/sim/world -run 'Overloaded|Thin|FarAway|FromOneClient|Shrinks' -v

## Why the rate under overload is still missed

It measures the generator as much as the owner. Offered 270,000 a second, the generator took 9 to 12 cores and began transactions up to 0.3 s late, while the owner used 0.8 to 0.9 of its core.
Each call that waits is a goroutine, and collecting tens of thousands of stacks stalls the process. With the owner on half a core, so that the generator kept up, credit completed 0.83 of the peak at 1.7 times the peak, in one run.
Several generator processes would tell the two apart, and were not tried. Three things did help, each in single runs on that half core:

- **Refuse soon, and keep refusing.** At first each stall of the generator emptied its line, and earned it another second of grace, in which it piled up the next stall.
- **A short queue.** 20 ms of a fast owner's work is thousands of transactions, and each then costs more: its hottest function is a lookup that misses the cache. It completed 43,000 to 57,000 a second so, and 68,000 to 81,000 with a pool of 512 to 1,024.
- **But not with many clients.** With one call each, 200 clients completed 27,000 a second, and with eight 53,000.

Refusing after 125 ms of shortage, not 500, gave 0.70, 0.46 and 0.69. It was not kept, because it would refuse an ordinary burst.

## Wrong guesses

- *That credit would make lingering needless,* since calls that wait for credit leave together. Without it 200 clients completed 56, 49 and 40 thousand a second, and with it 71, 37 and 61. It is back, but the owner now says for how long.
- *That a client should be slow to dial an overloaded owner.* Seed 4000000057 showed that to cost a short lease, to a stall of 0.6 s. Dialling at once cost 200 leases in `TestAFloodThatMeetsAStallCostsNoLease`.
  What matters is whether the owner is still reading, which its echoes show.
- *That a line which has stood for a second is an overload.* A burst, or the backlog of an outage, can take longer than that to drain. Only one that grows past its first peak is refused.
- *That any call at the gate can be refused.* A `LockAvailable` that had keys from an earlier round then returned those, as if the rest were held. The flood below caught that in every run.
- *That the owner's last word is good until the next.* Calls were refused as an overload during a partition, and after their own client's pause. The seeds from 4000000000, whose owners are never idle, found both.
- *That 20 ms of work is enough for a slow owner.* With 200 clients that is less than a call each, and 10,000 waiters took over 4 s to go again after a break. The simulated flood with breaks failed with 5 seeds of 16; at 40 ms with none; at 60 ms with 2, by cycles of 2.2 s.
- *That the pool should not grow just after an overload, and that the gate should refuse after 0.3 s.* Each failed a distant client of an owner with time to spare, and neither showed a gain.

A backlog is now replayed three times as fast as it came, whatever other calls take: a failover of half a second leaves a sixth of what it did. A settlement's waiters go no faster than the pool allows.
These are still two mechanisms, since one is in the client and one in the owner.

**Not seen any more:** a machine whose network stack is saturated while its node is idle. A client takes no more credit while its calls are 250 ms unread, and that is all that bounds such a queue. It was not tried on separate machines.

## The flood with breaks

    go build -o rowlock ./cmd/rowlock && go build -o audit ./lab/audit && lab/audit/flood.sh ./rowlock ./audit 0 15

It is [the same check](checking-the-promises.md#an-overloaded-owner), which had failed three runs of six. Every run:

| code | cores for each run | runs | lost a lease | a cycle over 2 s | a short `LockAvailable` |
| --- | --- | --- | --- | --- | --- |
| before calls spanned shards, with 500 ms at the gate | 12 | 1 | 0 | 0 | 0 |
| after that | 8, four runs at once | 12 | 0 | **6 runs** | **12 runs** |
| with that mended, and 300 ms at the gate | 6, two at once | 2 | 0 | **1 run**, 2.06 s | 0 |
| b09df69 | 16, two at once | 12 | 0 | **6 runs**, up to 3.2 s | 0 |
| b09df69, on a busy machine | 6, two at once | 8 | 0 | **4 runs**, up to 2.3 s | 0 |

**So it still failed half the time, but no longer by lost leases.** [It now passes](credit-by-wait.md#the-flood-with-breaks). In one of the last eight, 32 calls were also given up as "does not answer".

We traced only the cycle of 2.06 s. It closed 0.1 s before one member's process was cut off for 0.9 s, and the other's was cut off 0.1 s after that ended. A starved owner does not always find a cycle in such a gap.
Others may have been hidden at the gate, where a call waits for 0.5 s, or for up to 1.25 s across a break. Sending its edges ahead of it was not tried.
