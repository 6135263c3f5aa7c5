# Settings did not reach an owner that was cut off from etcd

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** An owner's packets to etcd were dropped, while its other port worked. A new budget was confirmed, and the owner coarsened by the old one for as long as the fault lasted. `rowlock status` said `ready`.

**Cause.** An owner learnt settings only from its own watch of etcd, and its lease does not depend on etcd. The status did not ask whether a node reaches etcd.

**Fix.** A node without etcd already asks other nodes for their checkpoints. It now puts the settings of a later checkpoint of its own raft group in force, and asks at its next turn when a serving coordinator is ahead of it. Once etcd answers, it goes by etcd alone again. The status is not ready while a node cannot reach etcd, and names it.

**Cost.** Such an owner gets a setting some seconds after it was confirmed, since the command waits for no owner. A node's statistics have a new field. An owner of 0.1.0 behaves as before.

**Test.** `TestASettingReachesAnOwnerThatCannotReachEtcd` in `internal/node/lease_test.go`.
