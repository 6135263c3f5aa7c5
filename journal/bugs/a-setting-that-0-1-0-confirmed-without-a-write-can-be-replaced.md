# A setting that a node of 0.1.0 confirmed without a write can be replaced by one that is brought back

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run review of the code.

**How it showed.** It was found by reading, and then shown with a binary of 0.1.0. The coordinators start from old folders, in which a table's budget is 50, while the node that knows of 70 is out of reach. An operator sets that budget to 50 through a node of 0.1.0.
The late node then [brings its setting back](a-late-node-does-not-bring-lost-settings-back.md), and the budget is 70, although 50 was confirmed last.

**Cause.** Release 0.1.0 only reads etcd when a setting already has the value that it is given. This release writes it all the same.

**Fix.** None is possible outside 0.1.0. The command leaves nothing in etcd or in any folder, so the late node sees exactly the same whether or not it was given. If it was not, 70 is the last confirmed value and must come back. No rule can be right in both cases.
The node logs each table that it brings back. It cannot happen once every node has been upgraded.

**Changed rule.** [A release no longer runs beside an earlier one](../protocol-versions.md#one-version-at-a-time), so no node of 0.1.0 can confirm a setting in this cluster.

**Cost.** The upgrade is a full stop.

**Test.** `TestASettingThatWasConfirmedThroughTheLastReleaseOutlivesALateNode` showed it, and is in `lab/chaos/upgrade_test.go` at ae9974d2. `TestAnUnknownVersionGetsOneErrorAndCostsNoLock` covers the refusal.
`TestANodeThatTurnsUpLateOverwritesNoSettingThatWasMadeMeanwhile` in `internal/node/heal_test.go` covers this release.
