# A call is refused for the keys of a LockAll that is never granted

Ids: none (found later). State: open.

**Found by** a model-run check from outside, with no fault.

**How it showed.** A `LockAll` that coarsens in two tables waited with 10,000 shared keys, and was later cancelled. A call for one more shared key got `ErrLimit` meanwhile, though the transaction never held anything in that table. That is against rule 9.4. The last sentence of rule 9.6 describes it, and nothing shows that it must be so.

**Cause.** `askTogether` takes its no as sure, though the `LockAll` is undecided.

**Attempts.** None in code. [To wait, and never refuse by a count](../undecided-calls.md), would end it. But it would make [more calls wait for another's range](a-call-waits-though-its-fit-is-decided.md).

**Test.** `TestACallIsNotRefusedForTheKeysOfALockAllThatIsNeverGranted` in `lab/sim/world`, marked as expected to fail.
