# An unfinished request ended a shadow, and so hid a cycle

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 212000168 at `387ddaf2`, a client with little credit was paused between two frames of a request. Its cycle stood until its lease ended.

**Cause.** A shadow stays until the last frame of the request that replaces it. But if that request was itself replaced half-way, both were withdrawn.

**Fix.** A first frame withdraws all but the shadow.

**Test.** `TestAShadowOutlastsTheFirstFramesOfTwoRequestsThatWouldReplaceIt` in `internal/core/owner`.
