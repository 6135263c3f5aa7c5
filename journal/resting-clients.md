# A client that only holds locks rests between its renewals

- **Problem.** 1,000 idle processes that each held a lock took several cores. Each woke 50 times a second to look at the time.
- **Options.** Tick only when a renewal is due; or renew less often too.
- **Choice.** The first. Any call ends the rest. Much rarer renewals would leave too little trust for a late one.
- **Deciding number.** 1,000 idle processes on eight cores take 2.2, 1.8 and 2.2 cores, where those of ae9974d2 took 6.0, 5.1 and 4.9, in turn. Their nodes take 0.8 to 0.9, and took 2.4, 0.9 and 0.8.
- **Status.** It stands. With longer rests and a timerfd, idle clients take about a quarter of what they did.

*The code of what lost.* The ticks of every 20 ms are in ae9974d2.

## Longer rests

A rest lasted a quarter of the time that the last reply had promised. If the next promised more, the tick came just before the renewal was due, and cost a second wake-up. A rest now lasts a third, so its tick always renews.
That took 1,000 idle processes from 1.74 cores to 1.37. In three runs in turn they took 1.43, 1.67 and 1.36, and those of ae9974d2 took 4.24, 5.30 and 4.65. That is 0.31.

## Ticks by a timerfd

A Go timer wakes an idle process about four times, counting its monitor thread. So does every system call that is not raw. That thread was over a quarter of the clients' profile.

A first try used a timerfd for rests only, with a Go timer 200 ms behind it. It saved 0 to 9%, presumably because the monitor still woke for that timer's old deadlines.
Now every tick of a client with fewer than eight transactions open goes by the timerfd, the timer is half a lease behind, and both socket options are raw calls.
The timer must stay, since a process that is short of CPU hears timers long before sockets. While an alarm is overdue, ticks go by the timer alone.

| 1,000 processes on eight cores, in turn | idle, in cores | at two transactions a second each |
| --- | --- | --- |
| ae9974d2 | 4.63, 5.79, 6.11 | nothing completes |
| now | 1.49, 1.40, 1.13 | nothing fails; the p99 is 7 to 22 ms |

The ratios are 0.32, 0.24 and 0.18. The timerfd by itself took 1.53 cores to 1.24 in one pair of runs, so part of that is a slower day for ae9974d2.
Its real gain is in the ticks of a client that has a call out, which [ended a collapse](bugs/a-thousand-client-processes-on-eight-cores-collapse.md). Most of a renewal's 200 µs seems to be cold caches.
