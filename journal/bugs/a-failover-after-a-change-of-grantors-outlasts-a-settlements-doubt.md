# Beside an external etcd, a failover just after a change of the grantors aborts mirrored transactions

Ids: none (found later). State: fixed.

**Found by** the first test of a standby beside an external etcd.

**How it showed.** A node that grants leases stops or is replaced, and an owner is lost within the next 3 s. Its standby is promoted, but opens the shard only after its mirrored transactions have given up.

**Cause.** A new list of grantors gives no first lease for 13 s, since only time shows that the list before has stopped granting. A mirrored transaction stayed in doubt for 10 s, or for its client's lease if that is longer.

**What was done.** Every new cluster used to begin this way, because it placed its shards before it went from one grantor to three. It now chooses them first.

**Fix.** A promoted standby tells clients that it keeps the locks, [as the owner of a frozen shard does](a-stall-of-etcd-during-a-move-aborts-its-holders.md), and the 10 s count from its last such word.
A doubt of 15 s would have told every cut-off settlement of its loss later.

**The 13 s** also kept cycles standing, and were mended later, in two steps. A grantor that was on the list before knows its own promises, and now waits for nothing, unless the majority has become smaller.
And each node of an earlier list writes to etcd that it has stopped. Once a majority of each have, a newcomer waits only the 3 s that a new coordinator does. So does a grantor that restarts. Rule 7 of package `lease` has the proof.

**Cost.** A change of the list takes up to two more writes. A list that an earlier release wrote has the old wait for its first 10 s.

**What is left** takes the loss of most grantors at once, or of the only one. Dead grantors cannot be told from ones that are cut off and still grant, so their 10 s must pass.

**Test.** `TestASettlementOutlivesItsOwnerJustAfterTheGrantorsHaveChanged` and `TestTheNodesSayWhenAnEarlierListOfGrantorsHasEnded` in `internal/node`,
and `TestHowLongAGrantorWaitsAfterTheNodesHaveChosenAnotherList` in `internal/core/lease`, whose simulator has four new planted bugs for the rule.
