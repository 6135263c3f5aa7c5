# `etcdctl defrag --cluster` lost every lock

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The routine upkeep of an etcd was run against three coordinators, and all 64 holders lost their locks.

**Cause.** A defragmentation reopens the database. A member takes each reopening for a snapshot, finds that it was never sent that one, and fails as damaged. All three failed together, which ended the raft group.
The deeper cause is that the member served all of etcd's API, of which rowlock uses ten calls.

**Fix.** A member serves only those ten (`coordinator/calls.go`). The three that change its members also need rowlock's user agent, since `etcdctl member remove` would break the proofs of package `membership`.
The refusal names the commands to use instead. To make defragmentation work would have left alarms, compaction, authentication and the rest.
`etcdctl get` still works. So does `etcdctl txn`, which nobody runs by habit.

**Test.** `TestAMemberRefusesTheUpkeepOfAnOrdinaryEtcd` in `internal/cluster/coordinator`, which fails without the fix.
