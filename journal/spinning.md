# Busy processes keep threads awake, while cores are free

- **Problem.** The night's p99 was 3.2 ms, and the aim was half of that, for two thirds of the CPU. [Profiles](spinning-as-a-switch.md) had shown no one cause.
- **Options.** Spin in the node, in each client's reader, in its callers, or in a few goroutines for the whole process; always, or by evidence. Shorter time slices; less garbage.
- **Choice.** A busy node spins, and a busy client process has up to three *lookouts*. Both are on by default, and stop when others want their cores.
- **Deciding number.** The p99 is 1.16 ms, against 3.09 at ae9974d2. The median is a third of what it was.
- **Status.** It stands, but [a spinner that loses its core no longer rests](thin-clients.md#lookouts-gave-up). **The aim for CPU is missed:** a transaction takes a sixth more than it did. Without spinning it takes a fifth less, and the p99 is 2.0 ms.

*The code of what lost.* [ways-to-spin.patch](figures/ways-to-spin.patch) has the variants behind environment variables, for 5ab87f53. [one-read-for-each-look.patch](figures/one-read-for-each-look.patch) and [the stamps](figures/stamps-at-each-hop.patch) are for 3c0ddd99.

## The result

    rowlock bench night --duration 12s --no-day [--no-spin --no-client-spin]

Three alternating rounds on a quiet 32-core AMD EPYC virtual machine. Figures are medians, with the range of the p99.

| | p50, µs | p99, ms | of that, the generator's lateness: p50 and p99, µs | CPU of nodes + generator, µs |
| --- | --- | --- | --- | --- |
| ae9974d2 | 731 | 3.09 (2.75 to 3.10) | 82, 719 | 72 + 171 |
| now, with the generator's garbage as it was | 235 | **1.16** (1.11 to 1.22) | 59, 234 | 87 + 195 |
| ae9974d2, with that garbage mended | 747 | 2.98 (2.70 to 3.09) | 83, 703 | 73 + 173 |
| now | 228 | 0.98 (0.94 to 1.06) | 59, 216 | 87 + 193 |
| now, without spinning | 619 | 1.97 (1.94 to 1.97) | 87, 509 | 56 + 141 |

The generator's mend is no gain of the product, so the first two rows are the comparison. The second also has [thin grants](thin-grants.md), a client that reuses its transactions' state, and a checker that prefetches.
Just before spinning, with thin grants, the p99 was 2.4 ms (2.3 to 2.7) in runs of 5 s.

Other workloads, in three rounds of 2 s. "Before" is a54df28a. "After" has the generator's mend and other work on the client too, so this shows only that nothing was lost.

| | before | after |
| --- | --- | --- |
| `uniform`, thousands a second | 225 (215 to 230) | 303 (291 to 313) |
| with 200 clients, on one node of four cores | 302 (258 to 312) | 330 (308 to 339) |
| `hot` | 14.1 (13.1 to 15.0) | 35.8 (34.0 to 35.8) |
| `night --tls`: p99, ms | 3.8 (3.4 to 4.3) | 1.6 (1.6 to 1.7) |
| `night --clients 200` | 6.0 (5.5 to 6.3) | 2.6 (2.4 to 4.6) |
| `night` with each node pinned to one core | 1.9 (1.8 to 2.2) | 1.6 (1.2 to 1.9) |

The pinned nodes hardly spun, perhaps because their own collector crowds them. On a busier machine, one node with one core did 266,000 and 259,000 a second, against 253,000 and 278,000.
**None of this helps 200 thin clients on small machines,** where nothing is busy enough to spin, or has the cores. Nor does anything spin under `--keep-awake`, which leaves no core idle.

## The floor

Two threads in C exchanged 120 bytes over loopback. Figures are medians in µs.

| the receiver | the send | until the receiver runs | round trip | the receiver's CPU |
| --- | --- | --- | --- | --- |
| spins | 5 | 4 | 9 | a core |
| sleeps | 15 | 35 | 41 | 19, of which 7 is work |

So a wake-up costs 30 µs of time and 22 of CPU. On eight cores the echo, which locks nothing, had about the p50 and p99 of the nodes. The transport was all of it.

## The slowest 1%

Every hop of every call was stamped, and the slowest transactions were laid beside the kernel's record of its scheduler.
These runs had half the night, on eight cores of a busy machine: `--rate 20000 --nodes 2 --clients 2`. Figures are µs for a whole transaction, from one run each.

| | sleeping: mean | of the slowest 1% | spinning: mean | of the slowest 1% |
| --- | --- | --- | --- | --- |
| due, until begun (the generator's lateness) | 85 | 189 | 81 | 602 |
| until written | 49 | 239 | 33 | 175 |
| until the node looks | 70 | 445 | 27 | 134 |
| behind other links and requests | 67 | 650 | 18 | 228 |
| in the owner, and until written | 11 | 103 | 3 | 27 |
| until the client reads | 106 | 381 | 42 | 135 |
| until the caller runs | 70 | 320 | 39 | 195 |

A tenth of the slowest had waited for a lock, and are left out. Averages had hidden the causes because each strikes at whichever hop comes next. There are three, and mending one alone leaves the p99 to the others.

1. **Go wakes its threads one after another,** and each sleeps again when it finds no work. A generator that needs four keeps falling to none, and takes four wake-ups to get them back. That sets the median.
2. **Linux queues a woken thread behind a running one,** though cores are idle. On 16 cores that was one wake-up in ten. Behind a spinner the thread waits out a slice of 3 ms, and if it is Go's poller, the whole process does. That is why the earlier spin left the p99.
3. **A collection in the client's process** delays every transaction for about 3 ms. There were 1.7 a second, which is half of the 1% that a p99 allows. Of 2,000 bytes of garbage for each transaction, 576 were the client's, and the rest the generator's and its checker's.

What is left is mostly the generator's own lateness.

## What was tried

Medians of three runs of 3 s on the quiet machine, with the generator's garbage as it was. All but the first four rows have [riding releases](riding-releases.md). The last five are from a second sitting.

| | p50, µs | p99, ms | CPU of nodes + generator, µs |
| --- | --- | --- | --- |
| nothing spins | 707 | 2.96 | 66 + 170 |
| and hardly any collection (`GOGC=1500`) | 719 | 2.22 | 65 + 183 |
| nodes spin | 583 | 2.72 | 80 + 173 |
| and so does each client's reader | 335 | 2.80 | 90 + 223 |
| one lookout that never gives way to other threads | 627 | 3.23 | 57 + 145 |
| three that do | 399 | 2.08 | 65 + 203 |
| and nodes spin (**kept**) | 285 | 1.79 | 91 + 203 |
| that, with hardly any collection | 309 | 1.17 | 91 + 214 |
| one lookout, and nodes spin | 485 | 3.06 | 85 + 136 |
| two | 315 | 1.94 | 90 + 171 |
| five | 275 | 2.13 | 92 + 251 |
| one, and callers read for up to 60 µs before they sleep | 317 | 2.34 | 89 + 185 |

With the final code, in two rounds, the p99 was 1.1 and 1.3 ms. Without the nodes' spin it was 1.3 and 1.6, without lookouts 1.8 and 2.2, and without either 2.0 and 2.4.

- *A reader that waits out its socket's writer,* where the kernel would put it to sleep, and *a lookout that leaves its thread every 100 µs* are kept. Together they took 1.19 ms (1.18 to 1.23) to 1.05 (0.92 to 1.16). Apart, neither showed.
- *Four times as much garbage between a node's collections* gave 0.98 ms (0.93 to 1.00) against that 1.05, for 48 MiB. It was not kept. That garbage is copies of the settlements' keys.
- *Time slices of 100 µs* for the nodes (`sched_setattr`) made the median worse, and the p99 no better.
- *A lookout that reads by itself* saved 20 µs, and became the bottleneck: the median was 1.1 ms.
- *One read for each look,* so that callers run sooner, saved 4% of the CPU and no time.
- *A generator whose pacer spins* was late by 18 µs at the median in place of 60, but by 0.5 ms at the p99 in place of 0.3.
- A wrong guess was that this kernel packs threads on a few cores. It used all 32 evenly.

## When it stops

Each rule answers a run in which spinning did harm.

| it stops when | without that |
| --- | --- |
| the spinner loses its core for a third of the time, or for a twentieth in whole slices. It then rests, for up to 10 s | a thread that gives way waits out another's slice, where a sleeper would be let in at once |
| under 15% of the process's other cores are idle. It begins at 30% | on eight cores four nodes kept their cores, and a call's p99 rose from 1.6 to 2.7 ms |
| lookouts would take the process past 70% of `GOMAXPROCS`, or be over a quarter of it | in one run on four cores the p99 of the generator's lateness rose from 0.3 to 0.8 ms, presumably because no thread was left to poll its timer |

In one round the host took about three cores. Spinning ended by itself: the nodes used 62 to 69 µs, and 61 with it turned off. The p99 was 21 to 250 ms, against 57, and the host's load varied too much to compare those.

## The CPU

A spinning node works for about 28 µs of a transaction, half of that in writes. The rest is looking. In the generator each lookout adds 28 µs.
Sleeping does not give that back, since wake-ups take its place. What would is larger batches, and so longer waits. The p99 was put first. [Pumps](pumps.md) were a second try.

## What it cost in the night, once it was on by default

This is `rowlock bench night --duration 12s --no-day`, with four nodes on one 32-core AMD EPYC virtual machine:

| | median, ms | p99, ms | the nodes' cores | the generator's, with its clients |
| --- | --- | --- | --- | --- |
| by default | 0.23 | 1.0 | 3.5 | 7.7 |
| with `--no-spin --no-client-spin` | 0.62 | 2.0 | 2.2 | 5.6 |
