# A call for no keys did not report the range that a failed call had left

Ids: none (found later). State: fixed.

**Found by** a tester of the running system.

**How it showed.** A transaction's only call in a shard coarsened and failed, which leaves the range. A call for no keys then reported nothing, while a rival was refused a key in that range. That broke P29.

**Cause.** [Such a call](a-grant-reports-less-than-is-held.md) asked the owner only if the client had been granted something there.

**Fix.** It also asks if the transaction has sent that shard anything, and the client is connected to its owner. It does not wait for a connection, since nothing relies on such a range, so during a break it can still leave that out.

**Cost.** A round trip for such a call after one that failed.

**Test.** `TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft` in `lab/sim/world/grant_test.go`.
