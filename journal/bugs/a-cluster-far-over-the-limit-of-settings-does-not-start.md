# A cluster or a backup that is far over the limit of table settings does not start

Ids: none (found later). State: open.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** With 300,000 tables that have settings, three coordinators form no quorum. With 50,000 they do. Only release 0.1.0 can have made so many, since there is now a limit of 10,000.

**Cause.** Every greeting between coordinators carries all the settings, twice once there is a plan, and has half a second. A plan must be accepted within 3 s.

**Fix.** One attempt failed, and was not kept. In it the answer to a greeting named a large set of settings by a digest, and the caller fetched that once, under a limit of its own. Callers of 0.1.0 still got them whole.
The coordinators then agreed on a plan in 4 s. But on four busy cores they took another 33 s to fill etcd, since each of the three writes every setting, and no node had joined 25 s after that.
The likely reason is that a node reads the whole map in one call, which has 3 s, is repeated at the other members when it is slow, and starts from nothing at each try.
So a fix also needs one coordinator to fill etcd, a first read in pages that goes on where the last try ended, and later reads that do not make etcd look at every setting.
The map's changes now come over the lease links, but each node's first read is as it was.

**Cost.** None.

**Test.** `TestAClusterFarOverTheLimitOfSettingsStarts` in `internal/node/heal_test.go`, which is expected to fail.
