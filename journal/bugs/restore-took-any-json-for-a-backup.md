# `rowlock restore` took any JSON for a backup, and overwrote it

Ids: u6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Given a saved `rowlock status --json`, it succeeded, replaced that file with three fields, and prepared a cluster with no settings and low fences. A lease of a minute or a budget below zero was taken as it was. A restore that failed had already raised the file's epoch, and `rowlock init` ignored its flags after a restore.

**Cause.** The only check was for a number of shards above zero, and the file was written before the folder was looked at.

**Fix.** The file must have the shards, the epoch and the tables, and each is checked. It is written only once the folder is prepared, and keeps any fields that this release does not know. A folder that holds another backup is refused. `init` refuses flags that contradict the backup, and `rowlock up` applies them afterwards.

**Cost.** None.

**Test.** `TestRestoreRefusesWhatIsNoBackupAndLeavesItAlone`, `TestARestoreChangesOnlyTheEpochInTheFileAndOnlyIfItSucceeds` and `TestUpGivesARestoredClusterTheBudgetAskedFor` in `cmd/rowlock/restore_test.go`, and `TestInitUsesABackupInAnyNode` in `internal/node/founding_test.go`.
