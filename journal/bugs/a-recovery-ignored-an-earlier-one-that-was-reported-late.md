# A recovery ignored an earlier one that a node reported late

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A recovery failed as its new coordinator was paused. During the next, the only other node that knew of it was paused for a second. That one succeeded, the first coordinator went on, and one key was held twice, for good.

**Cause.** A recovery [greets the silent nodes again](a-recovery-that-a-paused-node-read-late-made-a-second-cluster.md) after its reservations, but looked for [earlier recoveries](a-recovery-that-had-failed-took-effect-later.md) only in the first round's answers.

**Fix.** It fails if a late answer has an unfinished recovery that no earlier answer had.

**Cost.** The operator must then repeat the command.

**Test.** `TestAnEarlierRecoveryIsHeededThoughItIsReportedLate` in `internal/node/bootstrap/reserve_test.go`.

**Since then.** The [keepers](../keepers.md) have replaced this fix, and its tests with theirs.
