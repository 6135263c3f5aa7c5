# A cluster or a backup that is far over the limit of table settings does not start

Ids: none (found later). State: open.

**How it showed.** With 300,000 tables that have settings, three coordinators form no quorum. With 50,000 they do. Only release 0.1.0 can have made so many, since there is now a limit of 10,000.

**Cause.** Every greeting between coordinators carries all the settings, twice once there is a plan, and has half a second. A plan must be accepted within 3 s.

**Fix.** It was not reached. Greetings would have to be brief, with the settings fetched once and under a limit of their own, while release 0.1.0 still needs them whole.

**Cost.** None.

**Test.** `TestAClusterFarOverTheLimitOfSettingsStarts` in `internal/node/heal_test.go`, which is expected to fail.
