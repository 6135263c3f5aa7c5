# Large releases pass a silent standby one by one

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Behind a silent standby, 20 durable readers of 5,000 keys each were released at once. A writer of one of those keys waited 6.1 to 6.3 s, against rule 26.9.

**Cause.** A branch finds the calls that are parked on it, and others only among 2,000 of its locks. So each write added one reader to [the list of ended branches](../ending-through-the-record.md).

**Fix.** A waiter that is found names its other blockers. The same check now took 0.46 s.

**Cost.** While a standby is silent, a look that finds a waiter asks up to 64 calls for their blockers.

**Test.** `TestAllTheLargeReleasesThatOneCallWaitsForPassASilentStandbyTogether` in `internal/core/owner`.
