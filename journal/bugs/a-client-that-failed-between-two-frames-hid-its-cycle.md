# A client that failed between two frames hid its cycle

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A call with keys in two modes had left a shadow, and then asked to wait there. Its client died after the first frame. The cycle stood until its lease ended, against rule 12.2.

**Cause.** The first frame of a request withdrew whatever its call had in the table, and a request has no edges until it is whole.

**Fix.** A shadow stays until the last frame has come, or the request is refused.

**Test.** `TestARepeatWhoseLastFrameNeverComesHidesNoCycle` in `internal/core/deadlock`.
