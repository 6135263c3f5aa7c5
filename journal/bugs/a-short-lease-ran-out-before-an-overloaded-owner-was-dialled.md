# A short lease ran out before an overloaded owner was dialled again

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 83184515 at `c64af51d`, one connection stalled, and a client with a lease of 1.1 s lost its locks though a new one would have worked.

**Cause.** A client gives an overloaded owner 0.9 s before it dials again, which leaves enough only of the default lease.

**Fix.** It waits only the usual 0.6 s if under 0.3 s of its lease is left.

**Test.** `TestASilentOwnerThatWasOverloadedIsDialledInTimeForAShortLease` in `internal/core/holder`.
