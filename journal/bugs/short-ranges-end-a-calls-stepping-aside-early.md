# A call that 64 short ranges have passed holds up keys outside the range that stops it

Ids: none (found later). State: fixed. No release had it.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it showed.** A call for three keys waits for a range over the first. Within 100 ms, 64 short ranges are granted over the second. Another transaction is then refused the third, which lies in no range. Coarsened ranges have no part in this.

**Cause.** `countPassesByRange` in `locktable/order.go` then took the call to have stepped aside 16 times, in order to keep [the bound on passes](short-ranges-pass-a-call-more-than-64-times.md).

**Fix.** As at ae9974d2, such a call now holds up later ranges, and no calls for keys. A range that waits for it is confined with it.

**Cost.** A call for a range visits the earlier waits that want some of it, as its grant already did.

**Test.** `TestACallThatHasSteppedAsideOnceHoldsUpNoKeyOutsideTheRange` in `lab/sim/world`.
