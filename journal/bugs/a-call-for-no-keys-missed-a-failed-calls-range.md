# A call for no keys did not report the range that a failed call had left

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A transaction's only call in a shard coarsened and failed, which leaves the range. A call for no keys then reported nothing, while a rival was refused a key in that range. That broke P29.

**Cause.** [Such a call](a-grant-reports-less-than-is-held.md) asked the owner only if the client had been granted something there.

**Fix.** It also asks if the transaction has sent that shard anything, and the client is connected to its owner.

**What remains.** It does not wait for a connection, so during a break it still leaves that range out. No fix was tried. To wait would make such a call block, or fail, for a shard in which its transaction may hold nothing.

**Cost.** A round trip for such a call after one that failed.

**Test.** `TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft` in `lab/sim/world/grant_test.go`. `TestSoDoesOneForNoKeysWhileItsConnectionIsBroken` beside it shows what remains.

**In the third core.** A call for no keys asks its table's owner, and so waits for a connection. The case that was open is a row of `TestACallForNoKeysReportsTheRangeThatAFailedCallHasLeft`.
