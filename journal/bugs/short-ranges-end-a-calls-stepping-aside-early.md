# A call that 64 short ranges have passed holds up keys outside the range that stops it

Ids: none (found later). State: open.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it shows.** A call for three keys waits for a range over the first. Within 100 ms, 64 short ranges are granted over the second. Another transaction is then refused the third, which lies in no range. Coarsened ranges have no part in this.

**Cause.** `countPassesByRange` in `locktable/order.go` then takes the call to have stepped aside 16 times, though it has done so once. That keeps [the bound on passes](short-ranges-pass-a-call-more-than-64-times.md). Rule 10.3 says so, but the approved rule has only the 16.

**What a fix needs.** None was tried. At ae9974d2 such a call held up later ranges, and no calls for keys.

**Test.** `TestACallThatHasSteppedAsideOnceHoldsUpNoKeyOutsideTheRange` in `lab/sim/world`.
