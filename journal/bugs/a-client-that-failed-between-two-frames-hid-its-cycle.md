# A client that failed between two frames hid its cycle

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A call with keys in two modes had left a shadow, and then asked to wait there. Its client died after the first frame. The cycle stood until its lease ended, against rule 12.2.

**Cause.** The first frame of a request withdrew whatever its call had in the table, and a request has no edges until it is whole.

**Fix.** A shadow stays until the last frame has come, or the request is refused. If the shadow itself is refused meanwhile, the frames stay: at first they went with it, and the simulator found calls that were never answered.

`RESUME` had the same fault under the default lease, for a cycle that an outage had already made old. It now keeps a holder's waits as shadows under any lease.

**Test.** `TestARepeatWhoseLastFrameNeverComesHidesNoCycle` in `internal/core/deadlock`.
