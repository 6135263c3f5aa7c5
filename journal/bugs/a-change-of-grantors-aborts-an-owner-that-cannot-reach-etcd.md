# A planned change of the grantors aborts the transactions of an owner that cannot reach etcd

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** An owner's packets to etcd are dropped, and it keeps its shards. Then `rowlock move-coordinator` succeeds, the owner's lease lapses, and all its holders are aborted. With an external etcd, SIGTERM at a node that grants leases does the same. The status names the owner beforehand.

**Cause.** The grantors grant only under the new version of their list, and an owner learns that list only from its own watch of etcd.

**Fix.** [The grantors send the map over the lease links](../the-map-over-lease-links.md), so the owner learns each new list from the old one. It gets whole revisions of etcd's records, and so a lease still rests on a map that etcd once had.

**Cost.** None.

**Test.** `TestAMoveOfACoordinatorAbortsNobodyAtAnOwnerThatCannotReachEtcd` in `internal/node/move_test.go`.
