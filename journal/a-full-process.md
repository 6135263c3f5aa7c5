# A process that is full: admitted work first, and small piles

- **Problem.** One process on six cores completed 0.4 of its peak in a surge. After a stall at a high load, piles of 110,000 callers followed one another for as long as it was watched.
- **Options.** Cheaper refusals; priority for admitted callers; one room for all deadlines; trimming a pile during the stall; a small room after a full one; forcing a collection.
- **Choice.** Refused callers read the replies, and wake their callers in one chain. A long absence sheds all but 20,000 calls, and the room stays that small for half a minute.
- **Deciding number.** At twice the peak, 0.71, 0.60 and 0.62 of it completes, where 0.39, 0.40 and 0.40 did.
- **Status.** It stands, but for the half minute, which [has gone with the other timers](a-room-without-timers.md). **From six cores the goal of 0.9 is missed, and [so is a calm p99 within 3 s of a stall](bugs/a-busy-client-stays-slow-after-a-stall.md).**

*The code of what lost.* [One room for all deadlines](figures/one-room-for-all-deadlines.patch), and [ticks by their lateness](figures/ticks-by-lateness.patch). The other trials changed constants, or added one call.

## The roofline

With rowlock replaced by a function that fails at once, offering twice the peak took 2.1 to 3.0 of the six cores. That is a goroutine, a context and keys for each arrival.
The verdict itself is 2.4% of a profile, so no refusal can be much cheaper.

Whenever the generator kept its schedule, 0.20 to 0.28 of the peak completed, under every variant. More completes only if admitted work takes CPU from whatever makes the arrivals, which then falls behind.
In a server that is the loop that accepts requests, and the excess waits in its sockets. So the gain below is one of priority, and only about a tenth is efficiency.

## Priority

One process went round the variants, 0.45 s each and nine times, on a busy virtual machine. Samples of one variant differ by a factor of two, so these means are rough. Each row adds to the one above.

| | completed, of the peak |
| --- | --- |
| one refused caller in 16 reads, and then yields | 0.40 |
| one in four reads, unless the turn is taken; hardly any yields | 0.46 |
| those whom it wakes form one chain, not 16 | 0.55 |
| every one reads, and the small room is 1,500, not 3,000 | 0.61 |

A goroutine that is woken runs next on its waker's core, but only the last one. The other 15 chains stood behind up to 128 refused callers.
And a helper that found the turn taken slept with the reader's mutex. A later round gave 0.56 to 0.62 with one reader in 2, 4 or 8, rooms of 700 to 2,500 and windows of up to 4,096. So it is one in eight.

These ran in turn on 32 quiet cores, three times each. The surges lasted 5 and 4 s, and their first piles count.

| twice the peak | before | after |
| --- | --- | --- |
| one process on six cores | 0.39, 0.40, 0.40 | 0.71, 0.60, 0.62 |
| seven processes at a one-core owner, by [surge.sh](figures/surge.sh) | 0.90, 0.82, 0.86 | 0.90, 1.23, 1.16 |

Over 20 s on the busy machine, one process completed 0.59 and 0.54 of peaks of 275,000 and 312,000, and its generator fell 22 and 28 s behind.
That owner's peak varied from 189,000 to 309,000 a second between the runs, which explains a ratio above 1.

## After a stall

A pile of 110,000 goroutines leaves about 2 GiB. The collection that frees it slows the process for 0.2 to 0.6 s, which at a high load begins the next pile. That showed in all of six runs at 0.7 of the peak.

| | the client's worst second from 3 s after the stall |
| --- | --- |
| before, and also with the pile trimmed to 20,000 once its shard had been away for 1.25 s; six runs each | a p99 of 0.7 to 2.9 s, or refusals; as little as a quarter of the load completed |
| and that room for half a minute; three runs | no pile over 15,000 at a second's end, but refusals in nearly every second of two runs |
| and a room that shrinks by the share of refusals; five runs at 0.5 and 0.6 of the peak, two of them with the lobby giving way | a p99 of 62 and 151 ms in two, and refusals in the others |

With the trimming, the pile is gone within a second of the stall's end. It took 1 to 3 s.

## Wrong guesses

- *That the rule for near deadlines could go.* Rule 11.8 would then have one exception fewer. But a surge then first builds the full pile, whose collections keep it coming back: 0.14 to 0.34 of the peak, in 1.8 GiB and not 0.3.
- *That a forced collection would pay for the pile early.* The following ones still took 40 to 60 ms, where they had taken 5. We think that is because Go keeps every goroutine's record for good.
- *That 0.7 of the peak is 70% of capacity.* The peak is that of a closed loop. With a goroutine for each arrival, several runs at 0.6 and 0.7 were overloaded before their stall.
- *That callers in the lobby should give way as refused ones do.* Neither a stall nor 50,000 callers in a closed loop gained by it.
- *That a thousand starved processes should tick less often when their ticks come late.* None of nine runs survived, against one of nine without. [Cheaper ticks](resting-clients.md) cured that.
