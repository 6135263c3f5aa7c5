# A client that only holds locks rests between its renewals

- **Problem.** 1,000 idle processes that each held a lock took several cores. Each woke 50 times a second to look at the time.
- **Options.** Tick only when a renewal is due; or renew less often too.
- **Choice.** The first. Any call ends the rest. Much rarer renewals would leave too little trust for a late one.
- **Deciding number.** 1,000 idle processes on eight cores take 2.2, 1.8 and 2.2 cores, where those of ae9974d2 took 6.0, 5.1 and 4.9, in turn. Their nodes take 0.8 to 0.9, and took 2.4, 0.9 and 0.8.
- **Status.** It stands. **The goal of a quarter is missed,** and [so many still collapse once they make calls](bugs/a-thousand-client-processes-on-eight-cores-collapse.md).

*The code of what lost.* The ticks of every 20 ms are in ae9974d2.

## Longer rests

A rest lasted a quarter of the time that the last reply had promised. If the next promised more, the tick came just before the renewal was due, and cost a second wake-up. A rest now lasts a third, so its tick always renews.
That took 1,000 idle processes from 1.74 cores to 1.37. In three runs in turn they took 1.43, 1.67 and 1.36, and those of ae9974d2 took 4.24, 5.30 and 4.65. That is 0.31.

A Go timer wakes an idle process about four times, counting its monitor thread. [Resting on a timerfd](figures/rests-by-timerfd.patch) removed up to a third of the context switches, but only 0 to 9% of the CPU, and was not kept. Most of a renewal's 200 µs seems to be cold caches.
