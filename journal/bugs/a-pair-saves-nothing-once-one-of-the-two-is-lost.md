# Two coordinators of three run, and save no change, because one of them had paired with the third

Ids: none (found later). State: open.

**How it showed.** It is caused by [the pairing of coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). n2 is away for over 10 s, n0 and n1 pair up, n1 is lost, and n2 returns. Locks are granted and owners are replaced. But settings are not confirmed, no coordinator can be moved, and a shard waits after about 100 changes of its owner, until a node runs at n1's address. An empty folder will do. Release 0.1.0 went on. The pair lasts for a second or two after n2's return, so a loss in that time has the same effect.

**Cause.** n1 may only be cut off, and may later vouch for a plan with n0, whose folder may by then be old. So n0 must save nothing that n1 has not heard.

**Fix.** One part is fixed: a coordinator that stopped by SIGTERM just after the third had returned left its partner pledged, and now waits for the release. The rest was not tried. Without a clock it cannot be done, since n1 cannot tell this history from a plain restart of n0. A pledge that ran out after some minutes, and a trust that ran out sooner, would bound the wait. But that puts clocks into the proof that there is one cluster, and a restart that took longer would stop the cluster again. The pairing stays, because the bug that it ends stopped every lock.

**Cost.** A SIGTERM in those seconds takes up to about two seconds longer.

**Test.** `TestTwoOfThreeSaveAChangeAfterOneOfAPairIsLost` in `internal/node/coordinators_test.go`. The fixed part has `TestOneOfAPairThatStopsByChoiceLeavesTheOtherFreeToSave` there, and `TestOneOfAPairStopsOnlyOnceItsPartnerIsReleased` in `internal/cluster/coordinator/coordinator_test.go`.
