# Old copies do not wait for a keeper that had left when they were made

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Seven nodes were stopped one at a time, their folders were copied, and they started again. After a power loss three returned on their copies, and started alone, though four keepers had good folders. A setting was gone, and fences fell.

**Cause.** A start waits only for the keepers that its folders list and have not given up. Every keeper that was told to stop left the list, so the copies listed three.

**Fix.** One list had two jobs: it said who must save, and whom a start asks. Only the first needs it to shrink. A keeper that is dropped, for whatever reason, now stays in the record as *absent*.
No save counts it, and a start waits for it unless half of the list vouch. It stays until it is given up or is back. If it is back and there is no room on the list, it is a node like any other.

An earlier fix kept a stopping keeper on the list unless too few would run, which mended four nodes and not seven. A list that never shrinks was not built: a cluster that had lost half of its nodes could save nothing.

**Cost.** A keeper that has gone for good must be given up, or the next full start needs an operator. `rowlock status` names each. Until then it takes about 50 bytes of every greeting.

**What no start can do.** It cannot wait for a node that the copies do not name as a keeper: one that became a keeper after they were made, or that they have as given up.
Take two histories that are the same until the copies are made. In the first, the power fails at that instant. In the second, the node becomes a keeper, a setting is saved, the power fails, and all the keepers that the copies name return on them, out of that node's reach.
They have the same folders and get the same messages in both. So either they start in the second, or no cluster starts by itself in the first. With one named keeper, as in a cluster that had one node at the time ([two were wrongly included here](some-copies-name-too-few-keepers.md)), that takes just one old folder.
To add no keepers would make the promise true, and protect nothing more. This is the case that [every folder is old](../old-folders.md#when-every-folder-is-old).

**Test.** `TestCopiesFromAPlannedStopWaitForTheKeepersThatStoppedFirst` in `internal/node`. `TestAFullStartWaitsForKeepersThatLeftUntilTheyAreGivenUp` and the schedules of `TestCopiesWaitForKeepersThatWereAwayWhenTheyWereMade` in `internal/cluster/membership`, where the old rule is a planted bug.
