# TypeScript and Java dialled again only once the lease had ended

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** TypeScript lost its locks under a lease of 4 s after an outage of 2.35 s, and Java under 3 s after 1.97 s.

**Cause.** After 1.5 s of silence they dialled only every 2 s and 1.5 s, whatever the lease.

**Fix.** In the last second of any transaction's lease they dial as often as at first. To do so throughout would be thousands of dials under a long lease, and would keep a Node process alive.

**Cost.** Up to ten more dials for each length of lease that is in use.

**Test.** `TestTypeScriptKeepsItsLocksThroughAnOutageThatEndsWellWithinTheLease`, and `aTransactionOutlivesAnOutageThatEndsWellWithinItsLease` in `TestJavaLibrary`.
