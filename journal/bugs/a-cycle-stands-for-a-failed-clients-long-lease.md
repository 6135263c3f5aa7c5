# A cycle stands for the whole of a failed client's long lease

Ids: k5. State: open.

**How it showed.** A client with a lease of 30 s was paused or killed while one of its transactions waited. Another transaction, under the default lease, then closed a cycle with it. The cycle stood for 20 to 30 s, where the promise is 2 s.

**Cause.** Probes must pass through the failed client. Both waits stand at owners that are well, but nobody asks for a sweep, and `mayChoose` in `owner/record.go` hides from one any call whose link is closed. `auditCycles` in the simulator and `delays` in `lab/check` excuse it.

**Fix.** Not reached. The silent client's locks must last for the lease that it was promised. So once it has been silent for the default lease, an owner should ask for a sweep that includes its waits, and the victim should be chosen among the members that can be told, also if the silent one is the weakest. Rule 14 needs that exception. An owner cannot tell a paused client from one that is cut off and has given up its call, so this pulls against [victims of calls that had returned](a-victim-of-a-call-that-had-returned.md).

**Cost.** None yet.

**Test.** `TestACycleIsBrokenInTimeThoughAMemberWithALongLeaseHasFailed` in `lab/sim/world/longlease_test.go`.
