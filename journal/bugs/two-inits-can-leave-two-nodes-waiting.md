# Two inits at once could found a cluster that never served

Ids: none (found later). State: fixed.

**Found by** a run of CI.

**How it showed.** `TestOfTwoInitsAtOnceWithDifferentCoordinatorsOneFails` founded one cluster, as it should, but that never became ready. Its coordinator said that the other node's folder was empty.

**Cause.** A folder counts as filled from the start if it has promised the `init` that founded its cluster. But it remembered only its last promise.
The second command asked just before the first one's coordinator adopted its cluster, and then got the other node's promise. That node took the cluster for hearsay, so its folder counted as empty.

[The rule for two nodes](some-copies-name-too-few-keepers.md) was blamed at first, but only made this show. The same race stopped clusters of three and of four.
To exempt a cluster that has never served was not tried: a copy of a folder from just after `init` looks the same.

**Fix.** A folder also keeps the ids of the last 15 clusters that it promised before, and counts as filled for any of them. Its later promise still stands. The same goes for forced recoveries that race.

**Cost.** An optional field in the folder and in greetings, until the cluster has served.

**Test.** `TestAnInitThatLosesARaceLeavesNoFolderEmpty` in `internal/cluster/membership` spells the race out. `TestAClusterThatRacingInitsHaveFoundedServes` searches for others, and failed at seed 28 without the fix.
The simulator had checked only that racing commands found at most one cluster.
