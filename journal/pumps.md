# One client gets four drivers, and no thread of its own

- **Problem.** [Spinning](spinning.md) had halved the night's p99, but the aim was to do so for two thirds of the CPU, and it took a sixth more. And a program with one `Client` had little of the gain: its p99 was 3.4 ms, where the benchmark's four clients had 1.3.
- **Options.** *Pumps*, which are threads that do all of a client's reading, steps and writing; nodes that nap on a timer in place of spinning; lookouts for a single driver; more drivers.
- **Choice.** Lookouts stay. While cores stand idle, a client takes a driver for each 10,000 transactions a second, up to four in its process.
- **Deciding number.** With one client the p99 is 1.14 ms, against 3.4 before and 4.5 at ae9974d2. Every design that saved a quarter of the CPU had a p99 over 1.5 ms.
- **Status.** It stands. **No design met both aims.** The p99 is a third of that of ae9974d2, for a sixth more CPU, or for half as much again with one client.

*The code of what lost.* [pumps.patch](figures/pumps.patch), for ceb943e9, has pumps, wakers and naps behind the environment variables `K`, `R` and `NAP`. The variants of lookouts changed a few lines, and have no patch.

All runs are model-run, on a 32-core AMD EPYC virtual machine unless they say otherwise:

    rowlock bench night --no-day --warmup 700ms --duration 3s --rows 800000,300000 [--clients 1]

## The result

Three rounds in turn, on a quiet host. The plain program has one client and default options, and starts a goroutine for each of 40,000 transactions a second through `Run`, beside one settlement.
Its four nodes are from `rowlock up`. It paces by `time.Sleep`, and counts from the goroutine's start.

| | | p50, µs | p99, ms: every run | the generator's lateness: p50 and p99, µs | CPU of nodes + generator, µs |
| --- | --- | --- | --- | --- | --- |
| four clients | ae9974d2 | 735 | 3.38, 3.44, 3.58 | 83, 755 | 70 + 168 |
| | now, as before | 240 | 1.07, 1.08, 1.22 | 62, 249 | 85 + 197 |
| one client | ae9974d2 | 915 | 5.70, 4.48, 3.90 | 76, 639 | 60 + 134 |
| | one driver, in another sitting | 979 | 3.92, 3.07, 3.38 | 78, 443 | 36 + 86 |
| | **now** | 235 | 1.19, 1.10, 1.14 | 61, 225 | 86 + 193 |
| the plain program | ae9974d2 | 1,083 | 4.57, 4.62, 4.29 | | 82 in the program |
| | **now** | 146 | 0.76, 0.91, 0.87 | | 154 |

One driver is never four fifths busy at this load, since its batches grow. They make it cheap and slow. It then reads too seldom to earn lookouts, and its nodes hear from it too seldom to spin.
So the gain costs more than twice the CPU, which is why it is taken only from idle cores. `WithoutSpinning` keeps the one driver.

## Where the CPU goes

In a profile on 16 cores, the generator spent 96 µs of a transaction on work, 54 on looking, and most of the rest in Go's scheduler. The nodes worked for 39, and looked for 65.
Packets were about 55 µs of the work at both ends. The generator's own planning, checking, pacing and growing of stacks were about 35.

Two thirds of ae9974d2 is 160 µs. That leaves one core for all waiting at both ends, and Go's scheduler alone took 21 to 42 µs in every design: it wakes a thread whenever a goroutine becomes ready and none is looking.

## Pumps

A pump goes round some of the process's drivers without sleeping, and callers only fill their inboxes. State and sockets stay in one cache, and more calls share a packet.
A *waker* is a lookout that does nothing but wake callers, and leave them its thread. Figures are medians of three runs in one sitting, with the range of the p99.

| | p50, µs | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| three lookouts (**kept**) | 251 | 1.30 (1.12 to 1.46) | 85 + 202 |
| four pumps and a waker | 235 | 1.30 (1.19 to 2.58) | 83 + 174 |
| four pumps, which leave their threads to callers when idle | 259 | 1.37 (1.30 to 1.70) | 87 + 160 |
| two pumps and a waker | 309 | 1.76 (1.52 to 4.93) | 81 + 124 |
| two pumps | 415 | 2.21 (2.16 to 2.59) | 84 + 115 |
| nothing spins | 683 | 2.32 (2.04 to 2.40) | 54 + 144 |
| two pumps and a waker, and nodes nap for 40 µs | 457 | 2.88 (2.66 to 3.18) | 62 + 127 |
| one pump and a waker | 631 | 3.22 (2.58 to 3.73) | 80 + 99 |
| one client: a pump and a waker | 377 | 1.84 (1.80 to 1.93) | 77 + 101 |
| one client: a pump | 599 | 3.38 (3.25 to 3.57) | 73 + 83 |

Pumps need a tenth to a quarter less CPU for about the same median, and `hot` did about as well with them. They lost on the tail.
In the quiet runs of a second sitting, four pumps had 1.31 and 1.42 ms, where lookouts had 1.10 to 1.22. With 200 clients their p99 was 17 to 49 ms, against 5 to 14.
After a pause of an owner at 50,000 a second, the others' worst second had 26 and 40 ms, against 15 and 16. Neither cause was traced.

- *A pump without a waker* has its reply in 34 µs, and its caller runs 59 µs later. Go leaves the goroutine that was woken last to the thread that woke it, and another sleeps before it steals that one.
- *Pumps that share all drivers* had a higher median than those with their own.
- *Three lookouts for one driver,* with no writes held back for company, gave 1.9 and 2.6 ms for 80 + 180 µs. Its one reader is then the limit.
- *Hardly any collection in the nodes* changed nothing that these runs could show. Four fifths of their garbage is copies of settlements' keys.
- A wrong guess was that one pump could carry the night at ease. On eight cores it nearly did. On 32 the same work took about half as long again, presumably because the caches lie further apart.

## Fewer cores

Nodes and generator share the cores, on a machine with other work. These are three runs in turn, with the p99 in ms.

| | | ae9974d2 | now | CPU, µs: then and now |
| --- | --- | --- | --- | --- |
| eight cores, 40,000 a second | `night` | 2.3, 6.5, 5.6 | 2.0, 3.6, 2.1 | 167, 164 |
| | the plain program | 8.7, 2.3, 3.3 | 3.7, 2.2, 2.0 | 80, 68 |
| four cores, 20,000 a second | `night` | 6.3, 7.1, 5.8 | 4.4, 2.3, 4.3 | 171, 170 |
| | the plain program | 3.1, 1.2, 1.4 | 1.7, 2.1, 5.5 | 77, 92 |

In the last row the program had a lookout. Four more runs gave 1.5 to 13 ms for 86 µs with it, and 1.3 to 2.4 ms for 74 without. At 8,000 a second the p99 was about 1 ms either way, for 194 µs against 127.
So a process with fewer than eight cores now has no lookout.
