# Old folders started the cluster without the keeper that had a good one

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the documents, which filed it as an assumption.

**How it showed.** Four of five keepers start from old copies of their folders while the fifth is away. A confirmed setting is gone and fences can fall. If seats have moved since, there are two clusters. Among three keepers, one old folder and one empty one could do it.

**Cause.** A start needed only enough keepers to make up for one bad folder.

**Fix.** It waits for every keeper that has not been given up, unless half of them have run since they caught up. [The decision](../old-folders.md) has the proof, and what is left when every folder is old.
Only then, or if [the old folders have the good keeper as gone](copies-do-not-wait-for-a-keeper-that-had-left.md), can a setting still be lost and fail to come back, as [when it is lost twice](a-setting-that-is-lost-twice-may-not-come-back.md).

**Cost.** After a full stop, a dead keeper takes an operator, and so does an empty folder among three. The status gives the command.

**Test.** `TestOneGoodFolderAmongTheKeepersIsEnough` in `internal/cluster/membership`, and `TestFourOldFoldersWaitForTheKeeperThatHasTheGoodOne` in `internal/node`.
