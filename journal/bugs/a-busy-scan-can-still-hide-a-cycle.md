# A busy scan could still hide a cycle, beside a LockAll or from a call whose need had changed

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A model-run review of the earlier fix found it. A transaction gave back rows that others waited for, in twelve tables of one shard at once, and made one `LockAll` after another with a part there. A cycle through it stood for over 2 s. With a single `LockAll` it was broken in time.

**Cause.** [Stamps follow the claim in the way](a-scan-that-gave-rows-back-hid-a-cycle.md), except where an older claim could come into the way. Then each row that was given back changed them, and a confirmation got through only between two of those. That was so while the holder had an unsettled part in the shard, and once the waiting call's need had changed.
There were twins. All of a call's stamps changed whenever its replacement shrank, so a scan by the waiter's own transaction hid a cycle too. And each widening of the holder's range made a claim with a new count, if it had given a row back in any table meanwhile.

**Fix.** A part now has a list of its claims, and just those are numbered afresh when it is kept or pinned. A stamp names the need in whose way the claim is: what the call asked for, or one of up to eight earlier replacements that the present one still includes.
So it does not change when the replacement grows, or shrinks elsewhere. A claim takes its count from the last lapse in its own table. `locktable/stamp.go` has the argument, and the model test of parts now checks at every step that no edge shows a stamp from before a lapse.

An earlier attempt let all lapses count for all claims whenever a need changed or a part was kept. A stream of those still changed the stamps all the time.

A stamp still changes once when its claim is absorbed into a wider range after a lapse in the same table. A settlement that keeps doing both [still hides a cycle](a-scan-that-renews-all-its-claims-hides-a-cycle.md), which is open. [A cursor](a-cursor-hid-a-cycle-through-a-range.md) was missed too.

**Cost.** Eight bytes in each claim and each unsettled grant. A call that waits for a replacement keeps up to eight earlier ones, which are charged to lock memory. Reading its edges can search the holder's claims once for each.
A stamp is now a hash of 32 bits, so after a replacement has changed, a lapse goes unnoticed once in four billion times. Nothing is added to a snapshot: a move changes the stamps of such a call, as it did.

**Test.** `TestAndOneThroughSuchScansBesideOneLockAllAfterAnother` in `lab/sim/world/unlock_test.go`. `TestAnEdgeKeepsItsStampThroughAScanThoughItsCallsNeedHasChanged`, `TestAnEdgeKeepsItsStampThroughAScanWhileItsReplacementKeepsChanging`
and `TestAnEdgeKeepsItsStampWhileASettlementWidensItsRangeAndScansAnotherTable` in `internal/core/locktable/queue_test.go`, where `TestAnEdgeThatTurnsHardAgainHasAnotherStamp` guards the fix itself.
