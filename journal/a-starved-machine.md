# A starved machine: what three failing tests were saying

- **Problem.** Three tests failed on two cores that were shared with much other work.
- **Options.** Loosen the tests, or find what each failure says about the system.
- **Choice.** The second. Each led to a defect, and no test's limit has changed.
- **Deciding number.** Beside 32 busy loops, the two fault tests passed 1 run of 6 before, and 6 of 6 after.
- **Status.** The choice stands. The client's pricing of probes is replaced by [sweeps-first](sweeps-first.md).

*The code of what lost.* The loosened tests are in 8aa1a23. The trials in the table of the chain have no commit.

## The problem

On two cores shared with much other work, a client lost its lease under big calls, a cluster behind proxies did not form, and a chain of 1,000
did not unwind in 10 s. The tests were first loosened (8aa1a23), and that was taken back. Each failure has now led to a defect. No test's limit has changed.

All runs had two cores of a virtual machine whose load was mostly 30 to 100. A *hog* is a busy loop on the same cores. The same run can cost twice the CPU a minute later, so only large differences count.

    for i in $(seq 32); do timeout 120 taskset -c 0,1 sh -c 'while :; do :; done' & done
    taskset -c 0,1 go test -v -run 'ARingLoses|AChainHas|BigOverl' .

## The lost lease: a census sorted all its keys at once

The guess was that renewals queued behind big frames. A profile on an idle machine had 66% of the test in planning a [census](sharded-limit.md), during which the client does nothing else.
That sorted the keys of all the calls, and hashed both keys in each comparison. It needed no hog: one refused call of 4 million keys cost an idle client its lease.

Hashing once would only have raised the size at which that happens. The calls' keys are in order already, so a census now merges them, a request's worth at a time (22a095c).
The test went from 3.3 s to 0.8 s, and passed twice with 32 hogs. The call of 4 million keeps its lease. A test with 20,000 long keys passed on the old code too, and was not kept.

## The cluster: the proxies collapsed

To learn who had dialled it, a proxy read every host's open files, for each connection. Slow proxies bring timeouts, those bring connections, and those bring more files to read.
With 32 hogs that was 82% of the harness's CPU. It had 4,500 files open, and nodes still could not be reached through it after the traffic had ended. Now one reading serves all the connections that wait (2691a6f).

| both fault tests, 32 hogs | passed | took | the harness's CPU, in one run |
| --- | --- | --- | --- |
| before | 1 of 6 | 99 to 148 s | 21 s |
| after | 6 of 6 | 45 to 53 s | 3.3 s |

The first failure's output was not kept, so that this was its cause is an inference: both tests' proxies share a process. Two clusters with no traffic formed in 7 to 12 s with 32 hogs, and in 23 to 55 s with 100, where one of eight ran out of its minute.

## The chain: a starved client did not know it

Nothing is quadratic, and a hand-over sets off no probe. But a standing chain of 1,000 costs its clients 9,000 periodic probes and nudges a second, however little CPU they get.
A client was meant to spend less when its replies are late. That lateness is often invisible, since a client that does not run sends nothing to be echoed, and twenty times the price was too little.
In a tangle each probe that it passes on comes back many times over, and its renewals' replies stood behind them.

| option | result |
| --- | --- |
| No probes at all, to see the floor | With 32 hogs 1,000 hand-overs took 6.5 s, where with probes 335 took 9 s. With 24 hogs, 3.0 s. |
| An owner charges more whenever requests are late | No gain: 691 in 9 s against 809, with 24 hogs. |
| Periodic probes end after 33 hops | Little: 1,000 in 8.6 s. And a long ring that no sweep sees would stand for good. |
| A sweep that finds nothing replaces the next round | Not built. A sweep leaves out calls that are alone, and a partition would then cost most of the 2 s. |
| **The client prices probes by how late its own ticks are** (9ba3108, ee06293) | Below. While they are under 2 ms late the prices are as before. |

| under the race detector | before | after |
| --- | --- | --- |
| hand-overs, 10 hogs | 146 and 172 in 9.7 s | 1,000 in 6.7 s |
| hand-overs, 20 hogs | 87 in 10 s | 936 in 9 s |
| a tangle of 500 with 22 hogs fails, before and after the second commit | 10 of 14 | 1 of 14 |

The price: a starved client calls for sweeps sooner, and what only its periodic probes could find is found later. It still starts one at every tick.

## The whole suite on two cores

| | at 2691a6f | after |
| --- | --- | --- |
| `go test ./...`, 2 hogs | | passed, 3.7 min |
| `-race` | | passed, 4.4 min |
| `-p 6`, 4 hogs | passed | |
| `-p 6`, 12 hogs | **failed**: the gateway, `bank` | passed |
| `-race -p 4`, 2 hogs | **failed**: ring, chain, tangle, the gateway twice, a paused client | passed once, and **failed** once: the first two points below |

The gateway's tests had 10 s for many requests, in a process that two others kept busy; those two now run by themselves (eb0df0d). The simulated floods have one goroutine,
and are left out under the race detector, where their package had not ended after eight minutes (f646e67).

## Not cured

- **In the tangle whose sweeps' leader is paused, 19 of 500 calls were refused as "overloaded"**, with no lease lost. That is the [gate](overload.md) at work, on a burst that would have been served within a second or so.
  It cannot tell a slow owner from a slow client. With 10 hogs it came back in 1 run of 19: the owner had said that it was behind, the window had shrunk to 1 or 2, and the client's ticks were 29 ms late.
  The owner's last word was that it kept up, but the window grows by one a round trip, and those were the client's own slow ones. To wait on in that case might cure it; it would also change a flood, and was not tried.
- **Two generators settled 4,000 of their 5,000 rows**, once. They share a process with their echo, which took twice its usual time. The likely cause is a lost lease: with 32 hogs that process loses leases, though the test then passed.
- With 32 hogs on two cores the ring and the chain still miss their 10 s, in 3 runs of 4. They passed with 20, and with 10 under the race detector.
- **Three cycles stood for 4.0 to 4.1 s**, once, in the paused client's test, which allows 4. Grants then took 200 ms and more, through proxies under the race detector. It has not come back, but no fix was aimed at it.
- **`bank` left 42 of 98 transfers on two accounts unfinished**, once. The guess is that pauses of at most 2 s cannot [thin that crowd](upgrade-storms.md) when every round trip is slow. Alone with 24 hogs it took 4 s, three times.
- A starved node spent a tenth of its CPU on parsing `/proc/stat`, on a machine of 32 cores.
