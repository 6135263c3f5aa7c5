# Two inits at once can leave a cluster of two waiting

Ids: none (found later). State: open.

**Found by** a run of CI.

**How it showed.** `TestOfTwoInitsAtOnceWithDifferentCoordinatorsOneFails` once founded one cluster, as it should, but that never became ready. Its coordinator said that the other node's folder was empty.

**Cause.** By a reading of the log, its first start went by [the rule for two nodes](some-copies-name-too-few-keepers.md), which is new. The second node cannot have a folder before the cluster has served.

**Attempts.** None yet. That rule could leave out a cluster that has never served.

**Test.** None is marked. That test shows it only by chance.
