# After a failover, a dead client's locks had the lease of the client whose transaction it had attached

Ids: none (found later). State: fixed.

**Found by** the simulator: seed 57118512 at `257ddf8d`.

**How it showed.** A client with the default lease died, and two of its mirrored transactions were to keep their locks for an hour.

**Cause.** A copy kept the lease that a branch had when it entered. A promotion gives all of a client's branches the longest lease among them.

**Fix.** Each head renews the lease in the copy.

**Test.** `TestAnAttachedTransactionLendsItsFirstClientsLeaseToNoOtherInAFailover` in `lab/sim/world`.
