# A cycle of nothing but stranded parts has no victim, though its members can be told

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** Two clients with leases of 30 s were each cut off from one owner, where a cancelled `LockAll` had left a part. Each transaction then asked for the other's part, at an owner that heard it. Both waited until their deadlines, which breaks rule 12. A tester of the running system found it.

**Cause.** A member that holds no key for good may have made just one call, and rule 2 then forbids that it be a victim. So `strandedRoles` in `deadlock/plan.go` spares it, and a cycle whose members are all spared is skipped. These have made two calls, but no owner knows that.

**Fix.** None yet, and none was tried. To choose among the spared as they are could abort a transaction of one call. A request would have to say that its transaction has made an earlier call, and that word would have to survive a move.

**Cost.** None.

**Test.** `TestACycleOfTwoStrandedPartsEndsInTime` in `lab/sim/world/longlease_test.go`.
