# A waiting call is passed after a break or a move

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** After a drain, a reset or a failover, 200 later readers were granted ahead of a waiting upgrade, against rules 4.2 and 4.3.

**Cause.** Until its client repeats it, a wait is only a shadow, and reserves nothing.

**Attempts.** None yet.

**Test.** `TestAnUpgradeKeepsItsPlaceThroughABreakOfItsConnection` in `lab/sim/world`.
