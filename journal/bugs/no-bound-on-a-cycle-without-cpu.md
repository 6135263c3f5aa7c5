# A tangle of 10,000 transactions can take over 2 s where CPU is short, and no protocol can prevent that

Ids: d15. State: a physical limit, which the contract states.

**Found by** the review of 01b90d7.

**How it showed.** With four nodes and their clients on three cores, the last victim of a tangle of 10,000 came after 1.5 to 2.3 s. On one core it was worse than in proportion, and leases were lost.

**Cause.** The review found no fault of logic. The calls themselves took up to 0.8 s to reach their owners, a sweep took 0.5 to 0.75 s, and a cycle that just misses one sweep waits for two.

**Fix.** None is possible in general. To abort only members of real cycles, something must read every edge of each, and each victim must be told. That is work in proportion to the tangle, so for any machine there is a tangle that takes it over 2 s, and a machine that gets no CPU breaks no cycle. The bound is therefore 2 s for as long as the nodes can do two sweeps and deliver their verdicts in that time. It could be made cheaper by not leading a sweep while another node leads one, and by not repeating a gathering that an owner still works on. That is speed, and was not built.

**Cost.** None.

**Test.** `TestATangleIsBrokenInTimeWhereCPUIsShort` in `lab/sim/world/tangle_test.go` shows it in simulated time. Two clients that need 0.1 ms for each message get through a tangle of 500 in time. In one of 800 the last victim comes after 3.1 s, and 518 members are aborted for other causes or still wait after 10 s. A better protocol could pass that test, though not one of every size. `BenchmarkSweep` measures real processes.

**In the third core.** `TestATangleIsBrokenInTimeWhereCPUIsShort` passes, but it starves only clients, which no longer search. Starved searchers and owners still have no bound, and no protocol can give one. Rule 12.5 states it.
