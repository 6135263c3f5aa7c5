# A busy scan can still hide a cycle, beside a LockAll or from a call whose need has changed

Ids: none (found later). State: open.

**How it showed.** A transaction gave back rows that others waited for, in twelve tables of one shard at once, and made one `LockAll` after another with a part there. A cycle through it stood for over 2 s. With a single `LockAll` it was broken in time.

**Cause.** [Stamps follow the claim in the way](a-scan-that-gave-rows-back-hid-a-cycle.md), except where an older claim could come into the way. Then each row that is given back changes them, and a confirmation gets through only between two of those. That is so while the holder has an unsettled part in the shard, and once the waiting call's need has changed.

**Fix.** One was tried, and left out. It numbered a shard's lapses, and let those so far count for all claims only at the instant when a need changed, or a part was kept or pinned. A stream of `LockAll`s, or of changes to the need, still changed the stamps all the time, and the single cases ended in time without it. An exact fix must renumber just the claims of the part that is kept, and a grant has no list of those. It must also tell a need that has grown towards this holder from any other change.

**Cost.** None.

**Test.** `TestAndOneThroughSuchScansBesideOneLockAllAfterAnother` in `lab/sim/world/unlock_test.go`, and `TestAnEdgeKeepsItsStampThroughAScanThoughItsCallsNeedHasChanged` in `internal/core/locktable/queue_test.go`.
