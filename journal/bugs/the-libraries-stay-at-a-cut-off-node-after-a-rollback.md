# The libraries stay at a cut-off node after a rollback

Ids: none (found later). State: open.

**Found by** a model-run test of 35068fe6 on real processes.

**How it showed.** In TypeScript, `run` gave its only lock back by `rollbackTo` or `unlock`, and waited for another. Its node was cut off. It hung for all 25 s that were tried, though the key was free. By its code, Java does the same.

**Cause.** Only [a transaction without locks](the-libraries-stayed-at-a-cut-off-node-after-an-empty-grant.md) leaves such a node, and the libraries know only whether it has ever had one.

**Attempts.** In three lines of TypeScript, a savepoint noted that no call had come before it, and `rollbackTo` then set the stage back. That mended one of the test's two cases: after `unlock` it still hung for the whole 20 s.
It was not kept. The stage also decides whether `release` reports a loss, so it must never be too low, and calls may be out beside a rollback. `unlock` would need a list of the keys that are held. The node could instead say in its answer that nothing is left, which was not tried.

**Test.** `TestTypeScriptLeavesANodeThatIsCutOffAfterGivingItsLocksBack` in `internal/node/gateway`, marked as expected to fail.
