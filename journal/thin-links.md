# What a call costs an owner with 200 thin links

- **Problem.** With 200 clients hardly any two messages share a packet. An owner then spends three quarters of its time in the kernel, and a one-core owner is full long before its lock table is.
- **Options.** Send fewer frames; send fewer packets for the same frames; make fewer system calls; or switch threads less often.
- **Choice.** On one core the poller waits in Go's runtime, and a client keeps its acknowledgements delayed. The frames stay as they are.
- **Deciding number.** A transaction of one call costs a one-core owner 33 µs where it cost 47, and takes five packets on an idle link where it took six.
- **Status.** It stands.

*The code of what lost.* A second processor for Go needs no code: set `GOMAXPROCS=2`. Answers that wait are in [fewer-frames.md](fewer-frames.md).

## The count

One owner on one core, on loopback in a network namespace of its own, so that TCP's counters are only ours. Each transaction is one call and its release.

    rowlock bench day --addr 127.0.0.1:7400 --tables 1 --keys 15 --clients 200 --rate 10000     # and 1000

| for each transaction | before | now |
| --- | --- | --- |
| frames to the owner, and back | 2 and 2 | the same |
| packets to the owner, and back, when a link is used every 20 ms | 2 and 2 | the same |
| when it is used every 200 ms | 4 and 2 | 3 and 2 |
| the owner's system calls, at 10,000 a second | 6.5 | 7.3 |
| its context switches | 2.0 | 0.75 |
| its CPU, in three alternating runs | 49, 48, 47 µs | 33, 35, 33 µs |
| the same at 25,000 a second, in one | 28 µs | 23 µs |

**No frame is needless.** There are no renewals, notices or reports in that count. The answer to a release is what rule 16 promises, and [keeping it back](fewer-frames.md#answers-that-wait) has been tried.

## Go's monitor thread

A quarter of the owner's profile was `runtime.sysmon`, and more went on switching to it and back. With one processor, the monitor takes that away from any system call that blocks, in case another goroutine wants it.
And as long as it finds something to take, it looks again after 20 µs. The poller blocks thousands of times a second, so the monitor never slowed down.

| at 10,000 and 25,000 a second | CPU for a transaction, µs | p99, ms |
| --- | --- | --- |
| a blocking `epoll_wait` | 49, 28 | 0.64, 0.80 |
| the same, with `GOMAXPROCS=2` on the one core | 35, 25 | 0.64, 0.64 |
| waiting in Go's own poller (**kept**) | 33, 23 | 0.37, 0.48 |

We had set out to make fewer system calls, and the winner makes more. `GOMAXPROCS=2` would also have misled everything that sizes itself by the number of cores.

## The sixth packet

When a delayed acknowledgement has waited its 40 ms in vain, Linux stops delaying. So after each pause the client acknowledged the grant at once, a millisecond before its release could have done so.
One `setsockopt` before the first write after a pause prevents that: 5.0 packets in each of three runs, against 6.0 in both without it. The fifth acknowledges the last answer, and has nothing to travel with.
It saves little at the busiest owner, whose links seldom pause for that long.
