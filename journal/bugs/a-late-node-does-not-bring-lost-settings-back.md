# A node that turns up late does not bring back the settings that old folders have lost

Ids: none (found later). State: open.

**How it showed.** The only coordinator starts from an old folder while the one node that knows better is paused. When that node returns, epochs are raised above its own, but it takes the cluster's old settings and drops its newer ones.

**Cause.** The new raft group has a higher generation, so its checkpoint counts as the later one.

**Fix.** Not tried. No coordinator can avoid starting without a node that is out of reach, since a power loss looks the same. To merge afterwards, a group would have to record the generation and revision that it started from, and each table the revision of its last change. A late node could then offer the settings that are newer than that start, for the tables that nobody has set since.

**Cost.** None.

**Test.** `TestSettingsComeBackWithANodeThatTurnsUpLate` in `internal/node/heal_test.go`.
