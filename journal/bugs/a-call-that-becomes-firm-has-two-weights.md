# A call that becomes firm has two weights, so its cycle can have two victims

Ids: none (found later). State: fixed.

**How it showed.** In one of 195,000 simulated runs at `99942446`, seed 58190158, two `LockTable`s of a sharded table waited for each other, and both were victims. That breaks rule 12.4.

**Cause.** One call weighed 64. The other weighed 5, had stepped aside 16 times, and waited in one shard with shadows in the rest. Two searchers went by a shadow, and cut the call of 5. A third went by the wait, and cut the call of 64. By reading, that wait had become firm and [gained its parts' weight](a-call-that-became-firm-while-it-waited-weighed-nothing.md), of which the shadows' owners know nothing.

[Checking each hop's weight](a-firm-call-was-cut-by-its-earlier-weight.md) does not help, since each report was true of its shard.

**Fix.** Only the client makes a call firm, between two waits. It first withdraws the call's shadows, and awaits their owners' answers. A wait that passes 16 retreats at its owner no longer steps aside, but its parts can still be recalled.
So a wait's weight never changes, and the two fields that the earlier fixes had added are gone.

A weight that never changes at all would make a large `LockAll` the victim of any small transaction, or else count its keys in every cycle, against rule 14.2.

**Cost.** One round trip, for a call that has shadows when it becomes firm.

**Test.** `TestACallGainsWeightOnlyOnceNoOwnerHasItsEarlierWeight` in `internal/core/holder/lock_test.go`.

A model-run review of the fix found one gap. A call does not wait for an UNDO to a shard that is away, so it could become firm while that shard kept its shadow. It now stays as it is until its next retreat (`TestACallGainsNoWeightWhileAnAbsentShardHasItsShadow`).
