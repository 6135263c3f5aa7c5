# A call that coarsens waits for a range outside its own

Ids: none (found later). State: open.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A call for keys 15 and 500,001 had stepped aside for 17 ranges, and waited for a reader's range from 10 to 19. A settlement that coarsened from 490,000 to 600,000 waited for as long as that reader stayed, though nobody else held anything there. That is against rule 10.1. Rule 10.3 describes it, but at ae9974d2 it said that calls for keys never wait so.

**Cause.** After 16 retreats, `bars` holds up calls that coarsen as well as calls for ranges, so that the waiter is not starved.

**Attempts.** [The wait was ended for calls that do not coarsen](a-call-behind-ranges-held-up-keys-outside-them.md). To let the others pass too has not been tried, though rule 10.2 already lets coarsened ranges pass without bound.

**Test.** `TestACallThatCoarsensDoesNotWaitForARangeOutsideItsOwn` in `internal/core/locktable`, marked as expected to fail.
