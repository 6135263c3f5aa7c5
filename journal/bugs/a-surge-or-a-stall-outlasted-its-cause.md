# A surge or a stall outlasted its cause, and took all of a client's memory

Ids: none (found later). State: fixed.

**How it showed.** Offered twice an owner's peak, a client completed nothing from the sixth second on, and grew to 14 GiB while the owner sat idle.
After most coordinators had paused for 5 s at 40,000 transactions a second, the p99 stayed over 10 s.

**Cause.** Nothing bounded the callers inside a client. Each takes about 9 kB, and the collector and the scheduler then took the time that would have served them.
Those that timed out cost more than those that succeeded, and `Run` repeated every refusal.

**Fix.** [Admission](../admission.md).

**Cost.** Rules 11.7 to 11.9: some transactions are refused that would have waited.

**Test.** `clustertest/admission_test.go` and `internal/core/admission`. `rowlock bench surge` and `stall` measure it.
