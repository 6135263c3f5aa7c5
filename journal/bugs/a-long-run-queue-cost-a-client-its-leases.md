# A process with seconds of work in its run queue lost its leases

Ids: none (found later). State: open in part.

**How it showed.** On separate machines, generators whose cores were full had transactions aborted with "its lease ran out". In a model-run trial, 4,000 goroutines took turns on two cores, a millisecond at a time. All 20 clients in that process lost their locks, in three runs of three.

**Cause.** Go puts a goroutine that a timer wakes at the front of its core's queue, and one that a socket wakes behind all others. So renewals left in time, and their answers lay unread for 2 s.

**Fix.** A tick first reads the sockets, if nobody has since the last. In two runs none of the 20 lost its lock. Whether that was the cause on the separate machines was not confirmed.
Connections from `WithDialer`, and those on other systems than Linux, still wait for their own readers.

**Cost.** One system call in such a tick.

**Test.** `TestAProcessWithSecondsOfWorkInItsRunQueueKeepsItsLeases` in `clustertest/admission_test.go`.

**Still open.** The fix leaves out `WithDialer`, and all systems but Linux. `TestAClientWithADialerKeepsItsLeaseThroughALongRunQueue` in `clustertest` shows that, and is marked as expected to fail.

**Tried, and not kept.** Ten clients with a dialer shared one core with 3 s of work, in three model-run trials of each rule. [A patch](../figures/redialling-in-time.patch) on 35068fe6 has the rules and the trial.

| rule | locks lost of 30, on bare connections | on wrapped ones | a call when all is calm |
| --- | --- | --- | --- |
| as it is | 30 | 30 | 0.06 to 0.15 ms |
| `group`: a dialer's sockets are read like the client's own | 0 | 30 | 0.05 to 0.12 ms |
| `deadline`: a deadline wakes the reader every 5 ms | 29 | 19 | 0.05 to 0.12 ms |
| `poll`: the reader sleeps for a tick, and then reads for 0.1 ms | 3 | 0 | 8 to 20 ms |

The first takes the socket away and closes the dialer's connection, which its caller could then neither watch nor close. It does nothing for a tunnel, or on other systems.
A deadline mostly comes too late, since the reply has already put the reader at the back of the queue. Only a reader that hardly ever waits for its socket escapes that, and then every call waits for a timer.

**A draft** is described with [the break on a long route](a-break-on-a-long-route-outlasts-the-lease.md).
