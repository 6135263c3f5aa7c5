# A cursor hid a cycle through a call that waited for a range

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system found it. A job went hand over hand through a table: it locked a row, and unlocked the one before. Another transaction waited in `LockTable`, over a route of 20 ms, and the job waited for it elsewhere. The cycle stood for as long as the scan went on (rule 12).

**Cause.** Each `Unlock` gave back a row that the range wanted, and so counted as a lapse, though the job was never out of the way. The edge's stamp changed at every step, and no confirmation got through.

**Fix.** An `Unlock` is no lapse if all who want those rows wait for ranges, and the holder keeps one of its latest keys in the way of each (`noteUnlock` in `locktable/stamp.go`). If the edge does lapse later, the last key to go counts that. The model-run check's cycle is now broken in 67 ms.

[Other scans still hide a cycle](a-scan-that-renews-all-its-claims-hides-a-cycle.md).

**Cost.** For each claim that it takes rows from, an `Unlock` looks at up to 64 waiting calls, where it stopped at the first.

**Test.** `TestAnEdgeKeepsItsStampWhileACursorMovesThroughItsRange` in `internal/core/locktable/queue_test.go`, where `TestAnEdgeHasAnotherStampWhenACursorHasLeftItsRangeMeanwhile` guards the fix itself.
