# A call at the limit waits for a LockAll, though it fits in every order or in none

Ids: none (found later). State: ended by a changed rule.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A transaction held 10,000 shared keys, and its `LockAll` waited for a rival's coarsened range. A `TryLockRange` over its own keys, which only frees room, hung until the rival released. That is against rule 10.2.
By the code, a call that fits in no order also still waits, unless it is [a lone range that absorbs nothing](a-deferred-call-made-a-victim.md). Any deferred call can make a victim by its shadows, and be refused afterwards.

**Cause.** No count knew what a sharing range would absorb, so `findNoRoom` deferred nearly every call that was counted with one. [The argument for waiting](../undecided-calls.md) does not reach that far.

**Fix, for a range that frees its own room.** Its count now ends with the range itself, and the owner leaves out the held entries that this will absorb. If the range then fails, the other calls fit as they did before.
An owner without the fix refuses that count, and the call waits as it did, so the protocol's version stays.

**Cost.** One more frame in such a count. While such a range waits for a rival, later calls are counted beside its two entries, and so can wait for it.

**Still open.** The count only proves that a call fits. One that fits in no order still waits, as does one that fits only by another open call's range or by a range in the weaker writing mode.
A no from this count cannot refuse: it assumes the least that the `LockAll` will absorb.

**Earlier attempts.** At c4073806 the try was refused at once, which was false. To cast no shadows hid real waits.

**Tests.** `TestATryThatFitsInEveryOrderDoesNotWaitForALockAll` and `TestASharingRangeGoesBeforeALockAllOnlyIfItLeavesThatItsRoom` in `lab/sim/world`. `TestATryThatFitsInNoOrderDoesNotWaitForALockAll` is marked as expected to fail.

**Now.** [Each owner judges its own part](../each-owner-judges-its-part.md), so no call on a whole table is deferred. `TestATryAtTheLimitDoesNotWaitForALockAll` replaces the tests above.
