# A node that turns up late did not bring back the settings that old folders had lost

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** The only coordinator starts from an old folder while the one node that knows better is paused. When that node returns, epochs are raised above its own, but it takes the cluster's old settings and drops its newer ones.

**Cause.** The new raft group has a higher generation, so its checkpoint counts as the later one.

**Fix.** No coordinator can avoid starting without a node that is out of reach, since a power loss looks the same. So the two histories are merged afterwards.
A checkpoint names the last 32 raft groups that it descends from, with the revision at which it left each. It also names the group and revision in which each table was last set or cleared.
A node that joins compares what it had before with the cluster's map. It writes back each setting that the cluster's history never saw, provided that its own history includes the cluster's present setting of that table.
So a folder that is merely old brings nothing back, several late nodes from one lost history agree in any order, and a table that was set on both sides keeps what the live cluster has.
To set a table to the value that it has is now a write too, so that it counts as such. The same holds across `rowlock recover`. At first it did not: a node starts afresh when it hears of a recovery, and by then its folder holds the successor's checkpoint. It now takes its earlier ones along.
At first, too, a checkpoint named every table that had been cleared, without limit, and three coordinators with 300,000 of those in their folders did not start.
A checkpoint that would name more than 20,000 tables now has no history at all.

Until that node is back, the cluster serves with the older settings. The node [keeps its earlier checkpoint in its folder](a-late-node-forgot-what-it-knew-if-it-ended-while-joining.md) until then.
A raft group that 0.1.0 starts has no ancestors, and nothing is brought back across it. Nor is anything once more than 20,000 tables have been set or cleared, until the next raft group.

**Cost.** A checkpoint has some 12 more bytes for each table, also for one that has been cleared. Checkpoints and tables' records in etcd have new fields, which 0.1.0 ignores.
A change that failed with an unknown outcome may take effect late in this way.

**Test.** `TestSettingsComeBackWithANodeThatTurnsUpLate`, `TestSettingsComeBackWithANodeThatMissedARecovery` and `TestANodeThatTurnsUpLateOverwritesNoSettingThatWasMadeMeanwhile` in `internal/node/heal_test.go`,
`TestTablesThatWereClearedDoNotMakeACheckpointGrowWithoutEnd` in `internal/cluster/placement/placement_test.go`,
and `TestOnlySettingsFromBeyondAForkAreLost` in `internal/cluster/record/history_test.go`.
