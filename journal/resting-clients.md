# A client that only holds locks rests between its renewals

- **Problem.** 1,000 idle processes that each held a lock took several cores. Each woke 50 times a second to look at the time.
- **Options.** Tick only when a renewal is due; or renew less often too.
- **Choice.** The first. Any call ends the rest. Rarer renewals would leave less trust for a late one, and were not tried.
- **Deciding number.** 400 idle processes take 0.61 and 0.58 cores, where those of ae9974d2 took 2.73 and 1.98. That was on four busy cores, where only the new ones kept their locks. The nodes took 0.5 cores, and 0.9 and 0.4 before.
- **Status.** It stands.

*The code of what lost.* The ticks of every 20 ms are in ae9974d2.
