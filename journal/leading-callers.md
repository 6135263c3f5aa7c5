# A caller of a quiet client reads its own reply

- **Problem.** A real ledger has a thousand processes that each make 100 payments a second. Such a process spent about 1,100 µs on a payment of six round trips, and each reply woke two or three threads.
- **Options.** Set no timer for the lock timeout; look at the sockets once less; let two callers share a write; let the caller wait for the sockets itself.
- **Choice.** The last, while fewer than eight transactions are open. Each tick recalls the caller, so it needs no timer either.
- **Deciding number.** The client's process takes 10 to 25% less CPU, and switches threads 22 times for a payment in place of 28.
- **Status.** It stands. **The goal of half the CPU is missed.** [thin-clients.md](thin-clients.md) says what is left.

*The code of what lost.* `XQUIET`, `XONCE` and `XPAIR` in [thin-clients.patch](figures/thin-clients.patch).

## Why it gains

The reader was woken by Go's poller, and then woke the caller. Go answers every such hand-off by waking another thread, which looks for work, naps in case it may steal the caller, and sleeps again.
In a profile those threads were about a quarter of the process. A caller that waits in the poller itself is run by the thread that heard the reply, and nobody else wakes.

    rowlock bench ledger --calm --processes 10 --clients 1 --rate 1500 --server-cores 14-15 --generator-cores 16-19

Runs of 2 s in turn, on a virtual machine whose other cores were busy. The nodes' CPU, which this should hardly change, shows how fast the machine was.

| | client's µs a payment | nodes' | p50, µs | p99, ms |
| --- | --- | --- | --- | --- |
| before | 1,069, 1,194 | 586, 599 | 771, 919 | 4.2, 7.1 |
| no timer, and one look less | 1,111, 1,173 | 638, 617 | 815, 871 | 9.3, 6.9 |
| the caller leads, as a trial | 879, 869 | 561, 550 | 675, 679 | 2.2, 2.3 |
| before, in a second sitting | 1,135, 1,196, 1,024 | 642, 664, 572 | 863, 967, 783 | 4.7, 6.4, 2.8 |
| the caller leads (**kept**) | 996, 965, 1,062 | 597, 617, 639 | 787, 735, 811 | 6.0, 3.8, 10.6 |

A lone caller in a closed loop gains most: `uniform --clients 1 --callers 1` took 143, 150 and 174 µs of the client's CPU, against 242, 254 and 252 at b8a2a260. Its median was 0.19 ms against 0.23.

In the table, about 200 µs of the client's figure is the generator's own, which wakes the process twice. The p99 follows the machine's other load, and shows nothing.
A process that is busy with other work has threads awake anyway, and gains less.

## The wrong guess

The group's goroutine hears of replies through a second epoll, the *bell*, which a leader silences. We took it that Linux rings a bell that is restored while a reply is unread.
It does not, if the bell has rung before and nobody has asked it since. In the trial the next tick hid that. `TestNoReplyGoesUnnoticedAsLeadersComeAndGo` hung on it, and the bell is now asked first.
