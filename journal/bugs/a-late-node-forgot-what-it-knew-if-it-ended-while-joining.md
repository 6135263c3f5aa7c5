# A node that turned up late forgot the lost settings and epochs if it ended while it was joining

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The only coordinator started from an old folder while the one node that knew better was down. That node started, ended before it had joined, and started again. The setting that only it had never came back, and fences stayed below those of before.

**Cause.** A node saves the new raft group's checkpoint over its own as soon as it hears of it. What it had known before was then only in its memory, until it had joined and [written it back](a-late-node-does-not-bring-lost-settings-back.md).
The folder did keep its highest epoch, but that lags the map by up to 25, which a node allows for only if the folder is of another group.

**Fix.** In the same write, the folder keeps the checkpoint that is being replaced, if that has settings which the new one has lost, or epochs which the new group may use again. The settings are dropped once the cluster has them, and the epoch once every shard, or a later group, is above it.

At first the epoch stayed until the next raft group. That caused a bug: a running node that turns up late names the very epoch that it last saw, but after a restart it named its folder's bound, which is up to 25 higher.
So its next restart, however much later and however gentle, began every shard again and aborted every transaction. At first, too, the folder let go of its settings if another late node told it of an earlier point of the same lost history.

**Cost.** `node.json` has a new field, which is absent unless the cluster has gone back in time, and which release 0.1.0 ignores.

**Test.** `TestANodeThatTurnsUpLateForgetsNothingIfItEndsBeforeItHasJoined` and `TestARestartOfANodeThatOnceTurnedUpLateAbortsNobody` in `internal/node/heal_test.go`,
and `TestAFolderKeepsALostSettingWhenItIsToldOfAnEarlierPointOfTheLostHistory` in `internal/node/settings_test.go`.
