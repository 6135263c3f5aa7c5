# A restored backup was deleted in silence if another node founded the cluster

Ids: m1, m15. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With an external etcd, a backup counted only if its node started first. With coordinators, it counted only if `rowlock init` named its node. Otherwise the settings were gone, fences started from the bottom, and the status said `ready`.

**Cause.** The founder read only its own folder, or asked only the named nodes. A node removed `restore.json` on joining any cluster.

**Fix.** `rowlock init` takes the backup from any node in reach, and refuses if two have different ones, or if its own flags contradict the backup. The cluster's record names the backup that it began from, by a digest and an epoch. A node that has another, or meets a cluster that began from none, ends with an error and keeps its backup. `rowlock up` at first still passed over a backup that was restored into its own `--dir`, or for a node that it does not have, and now refuses to start.

**Cost.** The cluster's record has a new field, `origin`, which older releases ignore. A restored node of this release does not join a cluster that a node of 0.1.0 has founded until its `restore.json` is deleted.

**Test.** `TestInitUsesABackupInAnyNode`, `TestInitFindsABackupInANodeThatIsNobodysSeed`, `TestInitRefusesTwoDifferentBackups` and `TestANodeWithABackupJoinsNoClusterThatWasFoundedWithoutIt` in `internal/node/founding_test.go`, and `TestUpDoesNotPassOverABackupThatNoneOfItsNodesHas` in `cmd/rowlock/restore_test.go`.
