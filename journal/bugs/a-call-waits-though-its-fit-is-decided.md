# A call at the limit waits for a LockAll, though it fits in every order or in none

Ids: none (found later). State: open.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A transaction held 10,000 shared keys, and its `LockAll` waited for a rival's coarsened range. A `TryLockRange` over its own keys, which only frees room, hung until the rival released. That is against rule 10.2.
By the code, a call that fits in no order also still waits, unless it is [a lone range that absorbs nothing](a-deferred-call-made-a-victim.md). Any deferred call can make a victim by its shadows, and be refused afterwards.

**Cause.** No count knows what a sharing range will absorb, so `findNoRoom` defers nearly every call that is counted with one. [The argument for waiting](../undecided-calls.md) does not reach that far.

**Attempts.** At c4073806 the try was refused at once, which was false. An exact count was worked through only on paper. To cast no shadows hid real waits. A count in which the owner works out what the range absorbs has not been tried.

**Test.** `TestATryThatFitsInEveryOrderDoesNotWaitForALockAll` in `lab/sim/world`, marked as expected to fail.
