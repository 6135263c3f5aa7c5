# A large `LockAll` that became firm while it waited was the victim of a small transaction

Ids: none (found later). State: fixed.

**How it showed.** In 4 simulated runs of 60, a call for 9,500 keys lost a deadlock to a transaction that held one.

**Cause.** After 16 retreats a call's parts count as held, and towards its weight. The owner knew the first at once, but the client added the weight only when that wait ended.

**Fix.** The parts count as held only once the client has added that weight. A first fix had the owner add it, which gave the call [two weights](a-call-that-becomes-firm-has-two-weights.md).

**Test.** `TestALargeLockAllOnASlowRouteDoesNotStarveAmongTransactionsOfTwoStatements` in `lab/sim/world/starve_test.go`.
