# A cluster or a backup that was far over the limit of table settings did not start

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** With 300,000 tables that have settings, three coordinators formed no quorum. With 50,000 they did. Only release 0.1.0 can have made so many, since there is now a limit of 10,000.

**Cause.** Every greeting between coordinators carries all the settings, twice once there is a plan, and has half a second. A plan must be accepted within 3 s.
Each coordinator then writes every setting to etcd as a record, and each node reads them all in one call. The cost lay in the number of entries far more than in their bytes.

**Fix.** A first attempt failed, and was not kept. In it a greeting named a large set of settings by a digest. The coordinators then agreed in 4 s, but took another 33 s to fill etcd, and no node had joined 25 s after that.
Each later step would have needed a cure of its own.

Now a node that reads a folder or a backup with over 20,000 settings compresses them into 128 *packs*, by a hash of the table. A pack is one entry among the settings, so greetings, plans, folders and etcd did not change.
A table that is changed or cleared leaves its pack in the same write. If 10,000 already have records of their own, it is changed inside the pack. Backups and `rowlock table` show no packs.

**Cost.** None below 20,000 settings. Above that, `rowlock table` unpacks them all for its answer. If two forks of a cluster's history have both changed tables inside one pack, only one fork's changes to that pack are kept.
Greetings still carry the packs, so settings that compress to tens of megabytes would still be too many. An external etcd that already has so many records is left as it is, and was not tried.

**Test.** `TestAClusterFarOverTheLimitOfSettingsStarts` in `internal/node/heal_test.go`, which starts from a backup and from folders, and `TestAPackedTableCanAlwaysBeChangedOrCleared` in `internal/cluster/placement/write_test.go`.
