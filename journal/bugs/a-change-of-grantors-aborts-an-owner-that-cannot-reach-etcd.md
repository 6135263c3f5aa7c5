# A planned change of the grantors aborts the transactions of an owner that cannot reach etcd

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it shows.** An owner's packets to etcd are dropped, and it keeps its shards. Then `rowlock move-coordinator` succeeds, the owner's lease lapses, and all its holders are aborted. With an external etcd, SIGTERM at a node that grants leases does the same. The status names the owner beforehand.

**Cause.** The grantors grant only under the new version of their list, and an owner learns that list only from its own watch of etcd.

**What a fix needs.** The owner could take the list from a grantor, which changes what its lease rests on. To refuse the move would mend only the command, and would forbid it when a bad coordinator is why the owner is cut off. Neither has been tried.

**Test.** `TestAMoveOfACoordinatorAbortsNobodyAtAnOwnerThatCannotReachEtcd` in `internal/node/move_test.go`. On a busy machine it passed in six runs of six, two of them at ae9974d2, so it may no longer show the bug. Why was not traced.
