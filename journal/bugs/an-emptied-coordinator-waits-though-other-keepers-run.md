# An only coordinator that returns empty waits, though the other keepers have kept running

Ids: none (found later). State: fixed.

**Found by** a model-run check of [the rule for old folders](../old-folders.md).

**How it showed.** Of three keepers, the only coordinator came back with an empty folder. The cluster waited for an operator.

**Cause.** Three keepers no longer start beside an empty folder. The argument for that covers only a full stop.

**Fix.** A start needs more than a majority of filled folders only because one may be old. If a majority have kept running since they caught up, none of theirs is, and the other parties may be empty. That goes for any number of keepers.
As many as before must still answer, so that the start meets a witness of any hand-over.

**Cost.** None.

**Test.** `TestAnOnlyCoordinatorThatReturnsEmptyStartsBesideKeepersThatHaveKeptRunning` in `internal/node`, and `TestAnEmptyFolderHoldsUpNoStartIfAMajorityOfTheKeepersHaveKeptRunning` in `internal/cluster/membership`. That package's simulator no longer excuses the wait.
