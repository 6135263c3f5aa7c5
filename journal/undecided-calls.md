# A call at the limit waits for what is undecided, and is not refused for it

- **Problem.** Calls that fitted got `ErrLimit`, because the count that refused them assumed the worst of other calls whose outcome was not known yet.
- **Options.** Count exactly. Coarsen in two phases. Widen the range. Admit the call and hope. Or wait until the others are decided.
- **Choice.** The last, and only where a second count says that the call may fit.
- **Deciding number.** Seven kinds of false refusal in the scenes, and none of those now. 50,000 seeds show none with three allowances gone from the oracle.
- **Status.** [Replaced](each-owner-judges-its-part.md) for whole tables. On a sharded table a call still waits for a failed call's keys to be freed.

*The code of what lost.* The count that refused is at c4073806. The other options were worked through on paper.

## Why something must give way

The limit is 10. A transaction's `LockAll` has coarsened in one table, which is final. In another it waits for a rival, with exclusive keys 0 to 10 and nine shared keys from 100.
A second call waits for the exclusive key 1,000. A third, which may be a `TryLock`, asks for two free shared keys at 200.

If the second is granted, the range reaches 1,000 and all three fit. If it is withdrawn, eleven shared keys lie outside the range. Which happens depends on other transactions.

| answer to the third call | what breaks |
| --- | --- |
| refuse it | rule 9.4, if the second is granted: it fitted, at that moment and in the end |
| grant it | rule 9.2 or 9.4, if the second is withdrawn: the `LockAll` passes the bound, or is refused and leaves its range |
| wait | rule 4.5, and rule 10.1 if the rival holds a range |

The same table holds for two calls, if the `LockAll` would fill the limit by itself: a refusal is false if it is withdrawn, and a grant leaves it no room if it is not.

A true answer ranks higher, so it waits. It reserves nothing meanwhile, and so holds up nobody. No cycle is hidden: the calls that it waits for are its own transaction's, and it leaves its shadows.

**The wait reaches somewhat further than this argument.** The first count is not exact. A call also waits if it fits in every order, but only by a range in the weaker writing mode, by the key of a call that began after the `LockAll`, or by another open call's sharing range.
And where an open call asks for a sharing range, one that will not fit may learn that only when the `LockAll` has ended. Otherwise a call that does not fit even without the others' sharing keys is refused at once.

## The other options

| option | why not |
| --- | --- |
| Count exactly | With two writing modes the outcome depends on the order of grants, and not only on the subset: an exclusive range can absorb the key that bounded the weaker one. |
| Reserve every replacement, and then commit them all | No call would have a final range while it waits, so the argument above would not arise. But it needs a wait that is free and yet not granted, in queues, edges, moves and standbys, and the transaction's other waits frozen during the commit. |
| Let the range cover the keys of a call that was never granted | It would not be the smallest. |
| Admit whatever fits if all are granted | That was [the first count](admitting-calls-at-a-limit.md), and left ranges. |
| Never refuse by a count | One count would do. But a call that plainly does not fit would wait for minutes to hear so. |

## Wrong guesses

A deferred call at first kept its room in its other tables. On paper, two `LockAll` calls then waited for each other, so it now gives up all its room and begins again.

The bounds of a call's writing keys were taken to say whether it fits by itself. But one key beside a range is one entry, and two are a second range. Seed 105088 passed a budget of 1 by that, after 50,000 seeds had not.
Such a call now sends all its keys: `TestALockAllThatNoLongerFitsByItselfIsRefusedBeforeItCoarsens`.
And a deferred call whose parts all coarsened was counted again without end, until seed 121586 showed it: `TestADeferredLockAllSendsNothingWhileNothingChanges`.

[A `LockAll` that waited and kept its range](bugs/a-lockall-that-has-waited-can-pass-a-limit-and-keep-its-range.md) looked like the same fault, and was a lowered limit.
[The refusal beside many waits](bugs/many-ranges-beside-a-wait-were-not-relied-on.md) was not either: those calls had been decided, and the owner forgot it.

## A second model's reading

A model that had not written this read it, and ran scenes on real processes.

| what | verdict |
| --- | --- |
| Rules 4.5, 9.7 and 10.1 | **Accepted only for the three calls above, and for a shard that is away.** Beyond those the wait is [an open bug](bugs/a-call-waits-though-its-fit-is-decided.md). Even the three calls show no impossibility: coarsening in two phases would avoid the wait, and was dropped for its complexity. |
| Rule 10.2 | It says that a coarsened range has no exception, which rule 10.1 now contradicts. |
| The last sentence of rule 9.6 | **Rejected.** It turns [a false refusal](bugs/a-call-is-refused-for-keys-that-are-never-held.md) into a limit. Its only reason is a long wait, while the argument above ranks a true answer higher. The sentence has since gone, and such a call waits. |
| A deferred call's shadows | [They made a false victim](bugs/a-deferred-call-made-a-victim.md). That scene is fixed, but a call that is refused in the end can still make one. |
| `TestARangeTakesNoRoomFromALockAllThatHasCoarsened` | It demands the same outcomes as before, but no longer an answer at once. |

Its concurrent calls at the limit, in about 2,600 transactions with cancels and mostly amid faults, showed no hang, leak or passed bound.
