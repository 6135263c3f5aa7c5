# Running a node: one polling thread, one mutex

- **Problem.** At the baseline a transaction cost the nodes 145 µs of CPU, of which the lock table was a few.
- **Options.** A goroutine for each link; an event loop with a queue; one thread that polls all links; or that thread with a short spin before it sleeps.
- **Choice.** One polling thread, which spins for 50 µs while messages come that close together.
- **Deciding number.** A transaction of `night` costs the nodes 66 µs, against 147, and the bystanders' p99 is 2.5 ms, against 3.4.
- **Status.** The polling thread stands. The single mutex is replaced by [a-nodes-cores](a-nodes-cores.md), and [the spin is gone](one-reader.md).

*The code of what lost.* A goroutine for each link is behind a switch in ad333a7, the event loop and the writing threads in 4f66a31, and the client's six variants in 40af650.

## The problem

At the baseline, 40,000 transactions a second cost four nodes 145 µs of CPU each, of which the lock table was a few. A profile showed a third of the time
in the kernel's task switches and wake-ups, and much of the rest in cache misses. With a goroutine for each link, a message wakes one thread to read it, which wakes another
to look for more work, and the lock table follows them from core to core.

## Options

1. *A goroutine for each link, which takes the node's mutex* (the baseline, e2effa3). It remains on systems other than Linux.
2. *One event loop with a queue, fed by those goroutines.* It adds a hand-off to each message and removes no wake-up. Measured [below](#the-event-loop-and-writing-threads).
3. *One thread that waits in epoll for all links,* which are taken out of the Go runtime's hands. It reads, locks, answers and writes. Chosen.
4. *The same, looking for the next message for a while before it sleeps.* Chosen, at 50 µs, and only while messages come that close together.

ad333a7 has 1, 3 and 4 behind switches. `rowlock bench night --no-day --duration 5s --rows 2000000,800000`: four nodes and the generator unpinned on a
32-core virtual machine, in three alternating rounds. Median (range).

| | bystander p50, µs | p99, µs | server CPU, µs a transaction |
| --- | --- | --- | --- |
| baseline | 967 (899 to 1,087) | 3,407 (3,183 to 4,895) | 147 (144 to 148) |
| 1, at that commit | 959 (931 to 1,151) | 3,631 (3,087 to 5,311) | 143 (140 to 145) |
| 3 | 743 (699 to 803) | 3,119 (2,495 to 3,535) | 64 (64 to 66) |
| 4, for 50 µs | 643 (627 to 711) | **2,479** (2,287 to 2,655) | 66 (66 to 67) |
| 4, for 300 µs | 603 (539 to 603) | 3,039 (2,255 to 3,615) | 84 (84 to 86) |
| the bare echo, by day, which reads as 1 does | 787 (763 to 791) | 2,591 (2,575 to 2,671) | 118 (118 to 119) |

Under haste the 50 µs cost nothing, since they replace a sleep and a wake-up. On a quiet link they would double the cost of a message, hence the condition.
**A wrong guess:** the spin called `sched_yield`, to be polite. That gave the core to any other runnable thread for a whole slice. With servers pinned beside other threads (ce9d233 has the switch; one to three cores
were stolen), `day` had a p50 and p99 of 2.1 and 9.7 ms with it, 0.58 and 4.0 without, 0.82 and 4.7 with no spin, and 0.91 and 5.3 with a goroutine a link.

The price is 200 lines that only Linux runs, and a socket that must lie below TLS so that a read can stop halfway through a record.

## The event loop, and writing threads

4f66a31 has four ways behind a switch; 9b9504b removes two. In the event loop, each link's goroutine reads and writes, and passes its batch to the one goroutine that runs the owner.
With writing threads, one thread reads and locks, and while it is behind others do its writes, so that the lock table stays in one core's cache.
On 8-core virtual machines, in three alternating rounds of 4 s; median (range):

| | a goroutine a link | event loop | polling, more readers when behind (**kept**) | polling, with writing threads |
| --- | --- | --- | --- | --- |
| `night`: bystander p99, ms | 2.2 (1.9 to 4.8) | 2.6 (2.2 to 3.6) | 1.6 (1.5 to 2.0) | 1.5 (1.2 to 1.9) |
| thin links: server µs a txn | 161 (143 to 164) | 176 (166 to 182) | 68 (66 to 70) | 70 (70 to 76) |
| `uniform`, two cores: thousand txn/s | 137 (135 to 138) | 170 (163 to 241) | 322 (264 to 322) | 265 (265 to 288) |
| `hot` | 17 | 15 (15 to 18) | 23 (23 to 24) | 22 (22 to 24) |
| one table, 200 clients, even keys | 161 (157 to 173) | 172 (169 to 184) | 191 (185 to 198) | 145 (141 to 149) |
| the same with `night`'s keys | 63 (58 to 64) | 69 (68 to 71) | 64 (61 to 66) | 69 (67 to 72) |

The event loop beats a mutex only when a node is saturated, and costs more whenever it is not. **A wrong guess:** we expected writing threads to double the even-keys figure. A quarter of the
remaining thread's time was its reads, and another quarter cache misses on keys, which come as often on one core as on four. They were no better, and are more code.

## One mutex for the node, not one for each shard

**This has been replaced** by [a-nodes-cores.md](a-nodes-cores.md).

A transaction's lock and release take 4.3 µs of a node in all, a third of it in system calls: 230,000 transactions a second on one core (`uniform`, one run, an 8-core
virtual machine). One mutex lets clients, leases and shards be a single state machine, which is what the simulator drives. When many links are ready at once, more threads
share their system calls, which gains little ([performance.md](earlier-runs-on-one-machine.md#misses)). What cannot be short, such as waking 50,000 calls, is cut into slices with requests in between.

## The client

A `Client` that one turn cannot keep up with now runs several: [a-clients-cores.md](a-clients-cores.md).

- **Callers write their own requests.** A hand-off to a writer goroutine would be one more wake-up on the path that is measured.
- **But busy callers share a write.** We expected writes to batch by themselves under load, as callers queued behind one in progress. They barely did: writes were a third
  of the client's CPU even with 2,048 callers. Now, when the last read woke three or more callers, the first to call again yields before it writes. `uniform` on two
  server and six generator cores, one run each (9c83be4 has the switch): 271,000 a second without, 304,000 at four callers, 316,000 at two.
- **Nobody queues on a mutex.** In a backlog, thousands of callers stood ahead of the goroutine that reads replies, and leases ran out with their renewals unread.
  We first let only one caller at a time go for the mutex, and forgot `Err`: one client at 40,000 a second collapsed as soon as each transaction called it. `Err` now reads
  an atomic, and every other step goes on a lock-free stack that whoever has the turn runs. That last change came from a dump that showed all eight readers waiting for the mutex.
  **It did not cure the collapse that prompted it**, which was the window's ([backlogs.md](backlogs.md)). It stayed because it is one mechanism where there had been two.
- *A caller that polls its own connection for the reply* would save the last wake-up, but only where the round trip is shorter than one, which is loopback. Not built.

## The client's wake-ups: nothing gained

On 32 cores a client that is alone has a p50 of 1 ms in `night`, and the same traffic over four clients 0.73. With `GOMAXPROCS=8` the four had 0.40 and a p99 of 2.1 ms, not 2.8; with the collector off, 2.5.
So much of the headline is Go's scheduler waking idle virtual cores. 40af650 has six ways to spare a wake-up, behind switches. Three rounds of 3 s at 40,000 a second; the p99 in ms, and the generator's µs a transaction:

| | one client | | four | |
| --- | --- | --- | --- | --- |
| as it is (**kept**) | 3.0, 3.5, 3.4 | 101 | 3.1, 3.1, 3.1 | 232 |
| no yield before a write | 3.6, 5.4, 3.0 | 106 | 2.9, 2.7, 2.8 | 235 |
| write before waking the callers | 5.4, 3.9, 3.8 | 101 | 3.2, 2.7, 3.0 | 229 |
| write again, not hand over, if more was queued | 3.8, 3.9, 5.0 | 99 | 3.6, 3.0, 3.0 | 224 |
| spin for the turn | 3.3, 3.5, 3.2 | 117 | 3.3, 2.9, 3.6 | 237 |
| look for a reply for 30 µs before sleeping | 3.9, 2.9, 3.4 | 111 | 2.9, 2.6, 2.7 | 296 |
| for 120 µs | 2.7, 2.6, 3.3 | 124 | 2.7, 2.7, 2.6 | 381 |

Only the last helps both, by an eighth to a fifth, and it costs the database a quarter to two thirds more CPU. We had expected the hand-over of a link's writing to matter most.
