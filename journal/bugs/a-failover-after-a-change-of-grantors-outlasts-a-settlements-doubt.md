# Beside an external etcd, a failover just after a change of the grantors aborts mirrored transactions

Ids: none (found later). State: open in part.

**Found by** the first test of a standby beside an external etcd.

**How it showed.** A node that grants leases stops or is replaced, and an owner is lost within the next 3 s. Its standby is promoted, but opens the shard only after its mirrored transactions have given up.

**Cause.** A new list of grantors gives no first lease for 13 s, since only time shows that the list before has stopped granting. A mirrored transaction stayed in doubt for 10 s, or for its client's lease if that is longer.

**What was done.** Every new cluster used to begin this way, because it placed its shards before it went from one grantor to three. It now chooses them first.

**Fix.** A promoted standby tells clients that it keeps the locks, [as the owner of a frozen shard does](a-stall-of-etcd-during-a-move-aborts-its-holders.md), and the 10 s count from its last such word.
A doubt of 15 s would have told every cut-off settlement of its loss later.

**Cost.** That failover still takes up to 13 s. A majority of the old list could say that they have stopped, which would cut it to 3 s, and needs a new step in the proof of package `lease`. That was not tried.

**Test.** `TestASettlementOutlivesItsOwnerJustAfterTheGrantorsHaveChanged` in `internal/node/standby_test.go`.

**Still open.** Such a failover can take 13 s, and nobody ends a cycle in a shard without an owner. No further fix has been tried yet.
