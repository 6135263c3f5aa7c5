# Two coordinators of three ran, and saved no change, because one of them had paired with the third

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** It was caused by [the pairing of coordinators](a-restart-beside-a-dead-coordinator-stops-the-cluster.md). n2 is away for over 10 s, n0 and n1 pair up, n1 is lost, and n2 returns. Locks are granted and owners are replaced. But settings are not confirmed, no coordinator can be moved, and a shard waits after about 100 changes of its owner, until a node runs at n1's address. An empty folder will do. Release 0.1.0 went on. The pair lasts for a second or two after n2's return, so a loss in that time has the same effect.

**Cause.** n1 may only be cut off, and may later vouch for a plan with n0, whose folder may by then be old. So n0 must save nothing that n1 has not heard.

**Fix.** Coordinators no longer pair, because that [could start a second cluster](a-replaced-coordinator-vouched-for-a-second-cluster.md). While they did, it could not be mended without a clock, since n1 cannot tell this history from a plain restart of n0.

**Cost.** A restart beside a dead coordinator stops the cluster, as it does in release 0.1.0.

**Test.** `TestTwoOfThreeSaveAChangeAfterOneOfAPairIsLost` and `TestOneOfAPairThatStopsByChoiceLeavesTheOtherFreeToSave` in `internal/node/coordinators_test.go`.
