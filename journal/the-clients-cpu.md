# The client's CPU for a short transaction

- **Problem.** Under `uniform` the generator with its client took 40 to 47 µs a transaction on seven cores, and 19 on one. So half of the cost came from spreading the work: small writes, and cache lines that change cores.
- **Options.** Holding writes by a timer, or until woken callers have run; prefetching; waking callers in chains; using a transaction's state again; waiting without `select`; a goroutine that owns the holder.
- **Choice.** Writes wait for woken callers, batches prefetch, and the state is used again. Chains stay for the sake of [surges](the-lobby.md).
- **Deciding number.** Sharing writes alone took 41 µs to 30. They had been 17% of the profile, and became 6%.
- **Status.** It stands. **The goal of half of ae9974d2's CPU is missed:** it is 0.59 to 0.70, and a third or more of that gain is the generator's own. [Later work](peak-throughput.md) went further.

*The code of what lost.* Yielding before a write is in 353e763b. The trials of the last table were a line each, and have no commit.

## What each step gained

`rowlock bench uniform --nodes 1`, with one server core and seven for the generator. Each step alternated with the one before it, in two or three runs of 2 s, on a virtual machine whose other cores were busy. Its speed varied by a third between steps, so compare only within a row.

| step | µs before | after | |
| --- | --- | --- | --- |
| callers that were woken together share their next write | 40.4, 42.4 | 33.6, 27.3 | The owner gained a tenth too. |
| a short call is one object, rings replace two maps, and a batch prefetches | 32.5, 35.6, 26.4 | 30.7, 29.8, 27.5 | The holder fell from 27% of the profile to 19%. |
| chains | 25.7, 23.7 | 23.8, 23.6 | within the noise |
| a released transaction's state is used again | | | Its garbage falls from about 600 bytes to 128. The time was not measured apart. |
| **no gain of the product:** the exclusion check prefetches its buckets | 25.2, 26.1 | 20.4, 20.8 | It checks the same. |

**Writes.** `runtime.Gosched` before a write gathers nothing while any core is idle, since it returns at once. What it stood for is known exactly: how many callers have been woken and have yet to run. While there are some, a call only joins the inbox, and the last of them takes the turn.
That needs no timer, and a paced load, whose replies wake one or two, never meets it.

**Stacks.** The radix sort's buckets were in the frame of every sort, even one of three keys. So each new goroutine copied its stack twice, which no closed loop shows. In a pile that was a quarter of the CPU, and 1.2 GiB of stacks in place of 0.45.

## Against ae9974d2

Three runs each in turn on an otherwise idle virtual machine, without spinning. The generator's cheaper check and its smaller garbage are in these figures.

| generator's cores | ae9974d2: µs; thousands a second | now |
| --- | --- | --- |
| 3 | 28.7, 25.6, 26.4; 86 to 98 | 17.6, 17.5, 20.2; 145 to 166 |
| 7 | 29.9, 30.4, 37.9; 96 to 107 | 21.0, 17.7, 22.4; 302 to 365 |
| 12, in separate runs | 36.2, 36.2, 37.4; 94 to 109 | 27.6, 28.8, 28.7; 280 to 284 |

## What gained nothing

| three runs each, in turn | µs |
| --- | --- |
| as it is | 26.0, 28.1, 25.0 |
| a chain for every 16 callers, or for every 64 | 26.0, 27.6, 24.8; 26.0, 27.4, 25.2 |
| a plain receive in place of `select`, which ignores the context and is only a bound | 27.1, 22.4, 25.0 |
| up to 256 calls in a write, not 64 | 27.2, 28.3, 27.5, at a tenth less throughput |

What is left is flat. Parking and waking three times take about a fifth, the holder a fifth, system calls a tenth, and the workload with its check a quarter.
A goroutine that owns the holder was not built: it would change cores whenever it slept, and the callers' own stacks would still move.
With 200 clients a write seldom carries more than one request, and system calls are over 40%. The holder has not become smaller.
