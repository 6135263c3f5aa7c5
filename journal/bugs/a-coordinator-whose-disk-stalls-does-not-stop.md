# A coordinator whose disk stalls does not end on SIGTERM

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A write of its checkpoint hung. The node handed its shards over, and nobody was aborted, but it still ran after 40 s.

**Cause.** By reading, it asks the other coordinators whether it may stop, and to save what they say it waits for a mutex that the stalled write holds. That wait has no limit.

**Fix.** A node that is stopping gives up a write of its checkpoint that has taken 2 s, and begins no other. From then on it acts as one whose disk is full. That also frees its other parts, which would have held it up for 10 s after the hand-over.

**Cost.** A node that stops with a very slow disk may leave an older checkpoint behind, as a crash would. It has told nobody that it had saved the newer one.

**Test.** `TestACoordinatorWhoseDiskStallsStillStops` in `internal/node/move_test.go`. Its clean-up used to fail if the node had ended, and now kills only one that still runs.
