# SIGTERM to a node that was still writing a recovery let a second one through

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A recovery had failed on a node's stalled disk, and [the next was refused](a-recovery-that-had-failed-took-effect-later.md). That node got SIGTERM, and within 2 s the second recovery succeeded without naming it. The write then ended, the node started again, and one key was held twice.

**Cause.** A node that is stopping gives up a stalled write, which was a fix for a stop that hung. It then no longer said that it was writing.

**Fix.** After any write whose outcome is unknown, the node goes on refusing. That includes a failed sync of the folder. The refusal now names the node.

**Cost.** After such a failure the node must be restarted, or stopped for good and named.

**Test.** `TestANodeAgreesToNoRecoveryAfterAWriteThatMayYetTakeEffect` in `internal/node/bootstrap/reserve_test.go`.

**Since then.** The [keepers](../keepers.md) have replaced this fix, and its tests with theirs.
