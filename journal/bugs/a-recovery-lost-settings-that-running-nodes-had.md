# A recovery lost confirmed settings that the running nodes had in force

Ids: m4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** The coordinators' folders were lost while other nodes still ran. `rowlock recover` succeeded, and every budget, limit, policy and lease that had been set since those nodes joined was gone. Nothing said so.

**Cause.** A node that was no coordinator saved a checkpoint only when etcd moved, and a recovery read only folders.

**Fix.** Every node saves a checkpoint when the settings differ from those in its folder, or when the highest epoch has risen by 25.

**Cost.** Each node makes one small write for each change of a setting. No lease waits for that write.

**Test.** `TestRecoveryKeepsTheSettingsThatARunningNodeHasInForce` in `internal/node/coordinators_test.go`.
