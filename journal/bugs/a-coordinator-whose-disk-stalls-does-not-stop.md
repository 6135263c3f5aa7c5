# A coordinator whose disk stalls does not end on SIGTERM

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** A write of its checkpoint hung. The node handed its shards over, and nobody was aborted, but it still ran after 40 s.

**Cause.** By reading, it asks the other coordinators whether it may stop, and to save what they say it waits for a mutex that the stalled write holds. That wait has no limit.

**Fix.** Not tried. A second signal ends it, and so does the unit's timeout.

**Test.** `TestACoordinatorWhoseDiskStallsStillStops` in `internal/node/move_test.go`.
