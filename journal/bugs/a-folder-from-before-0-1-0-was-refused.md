# A data folder from before 0.1.0 was refused

Ids: none (found later). State: fixed.

**Found by** a review of ae9974d2.

**How it showed.** A node did not start on a folder that 3df8beb had written. It advised a backup with that release, which needs the old binary and a running cluster.

**Cause.** That release kept the settings and epochs in a member of etcd, and no later one starts a member from a disk.

**Fix.** The node [migrates the folder once](../keepers.md#folders-of-earlier-releases), and the cluster's record in an external etcd too.

**Cost.** The first start reads etcd's log, and copies its database. The operator must give the cluster a name.

**Test.** `TestWhatAnEarlierReleaseStoredOpens` in `internal/node/releases_test.go`.
