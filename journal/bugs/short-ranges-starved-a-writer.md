# A stream of short ranges starved a settlement, a `LockTable`, a wide range and even a `Lock` of two keys

Ids: k2, o2. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Short transactions took shared ranges at two places of a table, each before the last had left. A call that needed something at both places waited for as long as that went on, with no fault and no long holder.

**Cause.** Under rule 10 a call that a range blocks reserves nothing outside that range. So it reserved nothing where the next range landed, that grant passed no reservation, and nothing was counted. Rules 4 and 10 cannot both hold in this schedule: either the next range waits although it lies outside the one that blocks the call, or it passes.

**Fix.** A call counts the later ranges that stop it, and after 16 it is starved. Later calls for ranges that conflict with it then wait for it, and reserve nothing, so no call for keys is held up. That is suspended while a coarsened range confines the call, directly or through a call ahead, and while it waits for one of its first long holders. The count moves with the shard. A `LockAll` whose parts are stopped in turn needed [a fix of its own](a-lockall-starves-under-short-ranges.md), and so did [the count](short-ranges-pass-a-call-more-than-64-times.md).

The first version had a gap. When a long holder coarsened, the calls that were parked on a range which it had asked for moved to the coarsened one unwoken, so a starved call among them went on holding up ranges outside it. They are now woken (`TestAStarvedCallHoldsUpNoRangeOnceTheRangeInItsWayIsCoarsened`). The checker of histories knows the exception too, and allows it only to a call for a range, after 16 others (`lab/check/testdata/blocking`).

**Cost.** Rule 10 has an exception for ranges that were asked for, and the contract says so. The snapshot has a new field, which 0.1.0 ignores.

**Test.** `TestNobodyStarvesUnderAStreamOfShortRanges` in `lab/sim/world/starve_test.go`, and `TestRangesThatShareNoKeyStarveNobody`, `TestAStarvedCallStaysSoThroughAMove` and `TestAStarvedCallHoldsUpNoRangeWhileItWaitsForASettlement` in `internal/core/locktable/queue_test.go`.
