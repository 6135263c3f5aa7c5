# A cluster with thousands of table settings never started again after a full stop

Ids: m13. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** With 6,000 tables that had settings, and coordinators 20 to 40 ms apart, the cluster worked until its first full stop. Then it never had a quorum again.

**Cause.** A new etcd was filled 100 settings at a time, each try had 1.5 s, and each began again from the start.

**Fix.** A try goes on where the last one ended, and each write carries 1,000 settings. On three cores in all, three coordinators then started again in 8 s with 20,000 settings and in 14 s with 50,000. With 100,000 they did not, for another reason: every greeting carries all the settings, and has half a second. So no more than 10,000 tables can be given settings.

**Cost.** That limit is new. A cluster or a backup from release 0.1.0 that is over it keeps its settings, and can change or clear them. One with far more than 50,000 must clear some before its next full stop.

**Test.** `TestAClusterWithManySettingsStartsAgainAfterAFullStop` in `internal/node/heal_test.go`, and `TestAFoundingGoesOnWhereItsLastTryEnded` in `internal/cluster/placement/placement_test.go`.
