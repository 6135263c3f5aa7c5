# A client that only holds locks rests between its renewals

- **Problem.** 1,000 idle processes that each held a lock took several cores. Each woke 50 times a second to look at the time.
- **Options.** Tick only when a renewal is due; or renew less often too.
- **Choice.** The first. Any call ends the rest. Rarer renewals would leave less trust for a late one, and were not tried.
- **Deciding number.** 1,000 idle processes on eight cores take 2.2, 1.8 and 2.2 cores, where those of ae9974d2 took 6.0, 5.1 and 4.9, in turn. Their nodes take 0.8 to 0.9, and took 2.4, 0.9 and 0.8.
- **Status.** It stands. **The goal of a quarter is missed,** and [so many still collapse once they make calls](bugs/a-thousand-client-processes-on-eight-cores-collapse.md).

*The code of what lost.* The ticks of every 20 ms are in ae9974d2.
