# One full disk kept the other coordinators from starting after a full stop

Ids: m7. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** After a power loss, one coordinator's disk was full. The cluster never started, although four of five would have done so if that node had stayed down. Three coordinators were stopped in the same way.

**Cause.** Every idle coordinator that answers is a party to the plan for a new etcd, and every party had to save the plan before any member started. Each plan was given up after 3 s, and the next was the same.

**Fix.** A party that cannot save the plan says that it is bound to it in memory, and starts no member. The others go on once every party has accepted or is bound, and a majority of the parties have saved the plan. The node rejoins as a learner when it can write. `go doc ./internal/cluster/membership` has the argument. To leave such a node out of the plan would have helped only five coordinators, and its trial could livelock.

**Cost.** A coordinator's report has a new phase, which release 0.1.0 takes for a refusal. So beside that release the cluster waits as it did before. A disk that stalls and never fails still holds a start up, as the guarantees say.

**Test.** `TestTheOtherCoordinatorsStartBesideOneWithAFullDisk` in `internal/node/heal_test.go`, `TestFullDisks` in `internal/cluster/membership/full_test.go`, and `TestAPlanNeedsAMajorityThatCanSaveIt` in `internal/cluster/membership/decide_test.go`.
