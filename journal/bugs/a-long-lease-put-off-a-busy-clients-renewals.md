# A long lease put off a busy client's renewals

Ids: none (found later). State: fixed.

**Found by** CI, in which `TestCallersThatWaitForLocksAreNoOverload` failed. That output was cut off. Model-run repeats under the race detector, on starved cores, failed once in nine.

**How it showed.** A live client with a lease of a minute lost its lock on a table, while its process was starting 66,000 goroutines.

**Cause.** A client with few transactions ticks by an alarm of the kernel, which a process hears only after all else in its run queue. So a timer follows the alarm, half a lease later: here 30 s.
That was enough until [silent clients](../silent-clients.md) began to lose their awaited locks after 1.5 s, whatever their lease. A longer lease then made a client easier to hurt than the default did.

**Fix.** The driver plans with the lease or 1.5 s, whichever is less.
The same mistake let a client with a long lease follow a relay over any distance, though it could not have come back in time from one that fell silent.

**Cost.** Such a client now keeps its own connection if a round trip takes over 125 ms, as others do.

**Test.** `TestAProcessWithSecondsOfWorkInItsRunQueueKeepsAwaitedLocksUnderALongLease` in `clustertest/admission_test.go`, in which all 50 clients lost their locks, and `TestOnlyANearClientFollowsARelayHoweverLongItsLease` in `internal/client/driver/relay_test.go`.
