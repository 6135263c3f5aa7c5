# Counting leases on a clock that is not slewed

- **Problem.** chrony by default slews Linux's monotonic clocks by up to 8.3%, and leases allowed for 2%. A slowed holder could trust its locks after they had gone to others.
- **Options.** Allow for the slew in every lease; read an unslewed clock every time; or correct Go's clock from that one every few milliseconds.
- **Choice.** The correction (`internal/clock/suspend.go`), and a twelfth off the times that users count on their own clocks.
- **Deciding number.** A reading takes about 64 ns, against 59 ns before and 470 ns for the system calls. No lease or failover changes.
- **Status.** It stands.

*The code of what lost.* The system calls at every reading are in `BenchmarkNow`. The wider allowance is one constant, and was not built.

## How it was known

By reading. chrony's `maxslewrate` is 83,333 ppm unless it is set, and the kernel applies a slew to `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME`. Only `CLOCK_MONOTONIC_RAW` is spared, and that stops during a suspension.

## Options

| | a reading, three runs | the cost |
| --- | --- | --- |
| allow for it | 49 to 70 ns, as before | One clock may be slow while another is fast, which makes 15.4%. Trust passes two such steps, from the coordinators to the owner and on to the client. So each 0.5 s would lose up to 140 ms, or a failover take that much longer |
| `MONOTONIC_RAW + BOOTTIME - MONOTONIC` every time | 430 to 490 ns | three system calls. Just one [cost 6% of the throughput](suspended-machines.md) |
| **that sum every 5 ms, as a correction** | 63 to 74 ns | A slew adds at most 0.4 ms of error |

`go test -bench Now ./internal/clock` gave these, on a busy machine. A fourth way was to read the raw clock through the vDSO, which needs assembly for each processor.

The correction must fall while Go's clock is fast, and time must not go back. So each correction has a floor, which is the most that the one before could give.
It was first planned under the old mutex. But a measurement every 5 ms would then let one preempted thread stop all others, so corrections are swapped in without a lock.

The first version broke the tests that use `testing/synctest`, whose fake time it corrected back to the real one. Such a time is now passed through.

## What no clock of ours can mend

`HeldUntil` returns a `time.Time`, and a caller of the public API adds `trust_ms` to its own clock. Both clocks are slewed, and a slew may begin just after the answer.
So no measurement of the present slew is safe, and both times are shortened by a twelfth, which is 40 ms at most under the default lease. `Err`, `Validate` and the leases are not.

## What was not tested

No real clock was slewed, since that would disturb the whole machine. The tests use a model of the kernel's clocks.
Timers still run on Go's clock, and so fire early or late under a slew. To see that nothing depends on them, the steady clock was scaled by 12/13 and by 12/11 in two trial builds. The short tests of `clustertest`, the gateway and the driver passed in both.
