# A flood of wide calls cost others who had the same certificate their locks

Ids: a12. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** One process of a fleet made contended `LockAll`s of thousands of parts through the public API. Within five seconds another with the same certificate lost its lock, because the lease of the gateway's client ran out.

**Cause.** Callers with one certificate share a client in the gateway, and its renewals waited behind the parts of those calls.

**Fix.** The gateway has not changed. The client now bounds what a renewal can wait behind, on a link and in its own turn, and the flood has since cost no lock in six runs of six. A contended call may still cost its client the square of its parts; that was not looked into.

**Cost.** None beyond that of the client's window.

**Test.** `TestWideCallsCostTheirClientNoLease` in `lab/sim/world/window_test.go`, which has such calls in simulated time.
