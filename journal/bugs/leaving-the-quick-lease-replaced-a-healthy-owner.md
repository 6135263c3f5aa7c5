# Leaving the quick lease could replace a healthy owner

Ids: none (found later). State: fixed.

**Found by** the simulator, once it drew a lease of 3 s again.

**How it showed.** The lease was changed from 80 ms to 3 s. An owner with no fault lost its shards to their standbys 0.24 s later, and with them the locks that were not mirrored.

**Cause.** Its first request under the new setting was not sent, since four others were unanswered. The next was due after 0.3 s. The coordinators had last heard that it was quick, and suspected it when that lease ended.

**Fix.** After such a change an owner keeps the quick pace, until a majority has answered a request that is not quick.

An owner that had just been suspected was also promised only a quick lease, and then asked again at the pace of the longer one. So it stood still for 0.25 s. It now asks again soon whenever a promise is cut short.

**Cost.** One more request from each owner.

**Tests.** `TestAnOwnerKeepsTheQuickPaceUntilItIsHeardUnderALongerLease` and `TestAnOwnerAsksAgainSoonIfALongerLeaseIsCutShort` in `internal/core/lease`.
