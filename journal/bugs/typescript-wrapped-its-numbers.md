# TypeScript's `lockAvailable` took nothing when it had no limit

Ids: a20. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With a limit of `Infinity` or 2^32 it returned no keys, which says that others hold them all. A `leaseMs` of `Infinity` got 1.5 s, and a `lockTimeoutMs` below 1 got no timeout.

**Cause.** The encoder wraps and rounds numbers to 32 bits in silence.

**Fix.** A large limit is capped, times are rounded up, a `lockTimeoutMs` of `Infinity` means none, and any other number that does not fit is refused as invalid.

**Cost.** None.

**Test.** "no number is wrapped to 32 bits" in `examples/node/src/tests/client.test.ts`, which `TestTheTypeScriptLibrarysOwnTests` runs.
