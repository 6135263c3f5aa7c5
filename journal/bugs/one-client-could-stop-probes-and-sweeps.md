# One client could stop both probes and sweeps

Ids: d5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A hostile client worked only in a table of its own. A cycle of two other clients' transactions at that node was still standing after 10 s.

**Cause.** Each `KEEP` was charged to the node's allowance for probes however overdrawn that was, so three seconds of them stopped probes for over ten. And the client's own 200 long cycles used up every sweep's bound on checks, since its members were the strongest.

**Fix.** A `KEEP` starts a probe only if the allowance has room, and otherwise asks for a sweep. A sweep plans each strongly connected part by itself, the smallest first, so a knot cannot crowd out a smaller one.

**Cost.** None. The allowance is still the node's and not each caller's. By reading, a client that kept it spent, and also kept over 65,536 of its transactions in cycles smaller than the other's, could still delay that one; this has not been tried.

**Test.** `TestOneClientCannotStopBothProbesAndSweeps` in `lab/sim/world/hostile_test.go`, and `TestAKnotDoesNotCrowdOutACycleBesideIt` in `internal/core/deadlock/victims_test.go`.
