# Counting the time that a machine was suspended

- **Problem.** Go's monotonic clock stops while a machine is suspended, so an owner or a client could wake with a lease that seemed intact, long after its locks had gone to others.
- **Options.** Read the system's continuous clock every time; or read Go's, and add a correction that is measured again when the wall clock jumps against it.
- **Choice.** The correction (`internal/clock/suspend.go`).
- **Deciding number.** A reading takes 57 ns, against 190 ns for the system call and 30 ns before. Throughput did not move; with the system call it fell by 6%.
- **Status.** It stands. The correction now also [takes out a slew](slewed-clocks.md).

*The code of what lost.* Go's clock alone is in 3df8beb. The system call at every reading is only in `BenchmarkNow`, and has no commit of its own.

## How it was known

By reading, not by a failure. `clock.Now` was `time.Since`, which is `CLOCK_MONOTONIC` on Linux. The guarantees admitted the gap for clients, and said nothing of owners,
where it is worse: an owner that wakes grants locks on a shard that another node now serves.

## Options

Linux has `CLOCK_BOOTTIME`, and macOS `CLOCK_MONOTONIC_RAW`. Go reads its own two clocks without entering the kernel, but offers no such way to any other, short of assembly or the runtime's private names.

Five rounds of `rowlock bench uniform --nodes 1 --callers 512 --duration 4s`, taken in turn, with two cores for the node and three for the clients. Medians, with the range.
The first column is `go test -bench Now ./internal/clock`, which keeps all three.

| | a reading | thousand txn/s | node's µs a txn | client's µs a txn |
| --- | --- | --- | --- | --- |
| Go's clock, as before | 30 ns | 179 (174 to 188) | 5.28 (5.05 to 5.40) | 14.1 (13.9 to 14.2) |
| **Go's clock and a correction** | 57 ns | 181 (178 to 182) | 5.18 (5.11 to 5.31) | 14.5 (14.3 to 14.8) |
| a system call every time | 190 ns | 168 (123 to 179) | 5.45 (5.23 to 5.84) | 15.8 (15.6 to 16.2) |

A build shared the cores during the run of 123. The correction costs the client 0.4 µs a transaction, which includes the benchmark's own readings, and the node nothing that shows.

A third way was not built: a goroutine that polls the continuous clock and publishes the correction. It would cost the hot path nothing, but on waking it races with the thread that grants,
and the first grant after a suspension is the one that matters.

## Why the wall clock is safe here

The kernel adds a suspension to the wall clock and not to the monotonic one, and `time.Now` reads both. So a change in their difference says that the machine has slept, or that someone has set the time.
Either way the continuous clock is read once, and it alone decides the correction. Setting the wall clock therefore still changes nothing (rule 21).
What can be missed is a suspension that a step of the wall clock cancels to within 1 ms, with no reading in between.

## What was not tested

No real machine was suspended. The tests drive the correction with a model of the kernel's three clocks, which runs or sleeps between any two readings, and check on the real clocks only that the two agree.
The code for macOS has been compiled and never run. [The guarantees](../docs/guarantees.md#what-they-assume) list what no clock can see.
