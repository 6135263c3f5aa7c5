# A call is refused for the keys of a LockAll that is never granted

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A `LockAll` that coarsens in two tables waited with 10,000 shared keys, and was later cancelled. A call for one more shared key got `ErrLimit` meanwhile, though the transaction never held anything in that table. That is against rule 9.4. The last sentence of rule 9.6 describes it, and nothing shows that it must be so.

**Cause.** `askTogether` takes its no as sure, though the `LockAll` is undecided.

**Fix.** The second count leaves out the other calls' sharing keys. So a call is refused at once only if it fits in no case, and otherwise [waits until that is decided](../undecided-calls.md). The last sentence of rule 9.6 is gone.

**Cost.** A call that fits only if the `LockAll` fails, even a try, waits for as long as that does.

**Test.** `TestACallIsNotRefusedForTheKeysOfALockAllThatIsNeverGranted` in `lab/sim/world`. One case of `TestALockAllThatAConcurrentCallTakesOverALimitLeavesNoRange` demanded the early refusal. It now demands none until the `LockAll` is granted, and one within 50 ms of that.
