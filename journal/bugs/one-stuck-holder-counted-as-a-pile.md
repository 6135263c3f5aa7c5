# One holder that had been stuck counted as a pile, and first calls waited with their keys free

Ids: none (found later). State: fixed. No release had it.

**Found by** the history checker, in `TestPromisesHoldUnderQuietFaults`.

**How it showed.** Two first calls waited for 13 and 34 ms, though their keys were free and their tables had about five transactions. That breaks rule 4.4.

**Cause.** Found by reading, since the history does not show gates. A holder that went from a long wait to a deep one was sent to the hotspot's gate as a member of a pile. That made the gate, with the two permits of a jammed table.

**Fix.** A pile takes 16 transactions in the table, as a burst does, unless one of its gates is closed. At first any hotspot would do too. But one that a real pile has opened stays until the table is empty, still with two permits, and took in the next handful.

**Cost.** None measured.

**Test.** `TestOneHolderThatWasStuckMakesNoPileThatKeepsNewcomersOut` and `TestTheHotspotThatAPileHasLeftBehindTakesInNoHandful` in `internal/core/locktable/gate_test.go`.
