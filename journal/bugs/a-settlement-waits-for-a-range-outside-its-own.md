# A call that coarsens waits for a range outside its own

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A call for keys 15 and 500,001 had stepped aside for 17 ranges, and waited for a reader's range from 10 to 19. A settlement that coarsened from 490,000 to 600,000 waited for as long as that reader stayed, though nobody else held anything there. That is against rule 10.1. Rule 10.3 described it, but at ae9974d2 it said that calls for keys never wait so.

**Cause.** After 16 retreats, `bars` held up calls that coarsen as well as calls for ranges, so that the waiter was not starved.

**Fix.** A waiter bars only ranges that were asked for. It does so once 16 short ones have passed it, as at ae9974d2, where that had become 64.

**Cost.** Ranges that were asked for and coarsened ones can take turns at passing a call, for as long as coarsened ones keep coming. Rule 10.2 now says so.
That follows from rule 10.1: while the call waits for one range, a call for keys outside it must be granted, and while it waits for the coarsened range, so must any call outside that.

**Tests.** `TestACallThatCoarsensDoesNotWaitForARangeOutsideItsOwn` and `TestOnly16ShortRangesPassACallThatHasSteppedAside` in `internal/core/locktable`. That package's model and the simulator's oracle no longer allow the wait.
