# A cycle of nothing but stranded parts has no victim, though its members can be told

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** a model-run check of the running system.

**How it showed.** Two clients with leases of 30 s were each cut off from one owner, where a cancelled `LockAll` had left a part. Each transaction then asked for the other's part, at an owner that heard it. Both waited until their deadlines, which breaks rule 12. A model-run check of the running system found it.

**Cause.** A member that holds no key for good may have made just one call, and rule 2 then forbids that it be a victim. So `strandedRoles` in `deadlock/plan.go` spares it, and a cycle whose members are all spared is skipped. These have made two calls, but no owner knows that.

**Fix.** A request now says that its transaction has begun more than one call for locks (`several_calls`), and such a member has its true rank. The word comes again with the requests that are repeated after a move. A client or an owner of 0.1.0 behaves as before.

It is still open if every member has made just one call. Rule 12 then demands a victim, and rule 2 forbids one, so no protocol can keep both as they are worded. Nor would a victim free anything: each member's part lies at an owner that cannot hear it. A client could fail such a call with `ErrUnavailable`, but it cannot tell this wait from one that will end, so that would also fail calls which a longer lease is meant to carry through a cut.

**Cost.** One field of the protocol, sent only by a transaction that has made several calls and been granted no key.

**Test.** `TestACycleOfTwoStrandedPartsEndsInTime` in `lab/sim/world/longlease_test.go`, where `TestACycleOfTwoStrandedPartsEndsInTimeThoughEachIsOfAnOnlyCall` shows what is open.

**In the third core.** Rules 2.4 and 2.6: a part that has not come back 200 ms after its recall counts as held, so a transaction of one call can be the victim. `TestACycleOfTwoStrandedPartsEndsInTimeThoughEachIsOfAnOnlyCall` now looks at the owners, since both calls go on waiting for an owner that they cannot reach.
