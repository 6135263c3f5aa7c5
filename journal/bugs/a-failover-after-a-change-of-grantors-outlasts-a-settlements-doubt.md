# Beside an external etcd, a failover just after a change of the grantors aborts mirrored transactions

Ids: none (found later). State: open.

**Found by** the first test of a standby beside an external etcd.

**How it shows.** A node that grants leases stops or is replaced, and an owner is lost within the next 3 s. Its standby is promoted, but opens the shard only after its mirrored transactions have given up.

**Cause.** A new list of grantors gives no first lease for 13 s, since only time shows that the list before has stopped granting. A mirrored transaction stays in doubt for 10 s, or for its client's lease if that is longer.

**What was done.** Every new cluster used to begin this way, because it placed its shards before it went from one grantor to three. It now chooses them first.

**What a fix needs.** The doubt could last 15 s, so that every cut-off settlement hears of its loss later. Or a majority of the old list could say that they have stopped, as named coordinators do, which cuts the wait to 3 s and needs a new step in the proof of package `lease`. Neither has been tried.

**Test.** `TestASettlementOutlivesItsOwnerJustAfterTheGrantorsHaveChanged` in `internal/node/standby_test.go`.
