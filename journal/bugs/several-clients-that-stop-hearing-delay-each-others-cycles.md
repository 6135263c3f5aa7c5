# Several clients with long leases that stopped hearing delayed one another's cycles

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** In rings of two, the weaker member had a lease of 30 s and stopped hearing just before its ring closed. With three or more such rings at once, 13 of 522 stood for 2.00 to 2.04 s (rule 12). One at a time, the slowest took 1.57 s.

**Cause.** Such a member is passed over only once it is silent, up to 1.75 s after it has stopped hearing. Until then every sweep finds its ring, and waited 0.2 s for its answer to the roll call. A ring whose member had just turned silent waited for that twice, in the sweep under way and in the next.

**Fix.** A sweep waits only 62 ms for a client with a longer lease (`briefRollPatience` in `owner/rollcall.go`). A later answer counts in the next sweep, as it did. In simulation the slowest of 96 such rings now stands for 1.82 s, where it took 2.05 s.

**Cost.** If a member with a longer lease is 62 to 200 ms away, a sweep that breaks its cycle has to be followed by one or two more.

**Test.** `TestACycleEndsInTimeThoughSeveralClientsWithLongLeasesStopHearing` in `lab/sim/world/longlease_test.go`.
