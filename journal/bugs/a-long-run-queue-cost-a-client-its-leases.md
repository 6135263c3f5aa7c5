# A process with seconds of work in its run queue lost its leases

Ids: none (found later). State: open in part.

**How it showed.** On separate machines, generators whose cores were full had transactions aborted with "its lease ran out". In a model-run trial, 4,000 goroutines took turns on two cores, a millisecond at a time. All 20 clients in that process lost their locks, in three runs of three.

**Cause.** Go puts a goroutine that a timer wakes at the front of its core's queue, and one that a socket wakes behind all others. So renewals left in time, and their answers lay unread for 2 s.

**Fix.** A tick first reads the sockets, if nobody has since the last. In two runs none of the 20 lost its lock. Whether that was the cause on the separate machines was not confirmed.
Connections from `WithDialer`, and those on other systems than Linux, still wait for their own readers.

**Cost.** One system call in such a tick.

**Test.** `TestAProcessWithSecondsOfWorkInItsRunQueueKeepsItsLeases` in `clustertest/admission_test.go`.

**Still open.** The fix leaves out `WithDialer`, and all systems but Linux. `TestAClientWithADialerKeepsItsLeaseThroughALongRunQueue` in `clustertest` shows that, and is marked as expected to fail.

**A draft** is described with [the break on a long route](a-break-on-a-long-route-outlasts-the-lease.md).
