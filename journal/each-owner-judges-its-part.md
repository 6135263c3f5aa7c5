# On a whole table, each owner judges its own part against the limit

- **Problem.** Rule 9.4 said that a refused call changes nothing, even across tables. Keeping that exact took 750 lines and made calls wait for their own transactions, and two of its bugs had no fix.
- **Options.** Keep the room and go on mending it. Reserve all replacements and commit them together. Or narrow the rule, and delete the machinery.
- **Choice.** The last. A refused `LockAll` may leave a range, and a coarsened transaction at its limit is refused a further range.
- **Deciding number.** About 800 fewer lines in the core. Of 454 quick scenes in the simulated world, 19 failed under the trial's patch, and all 19 were about the old rule.
- **Status.** It stands. It replaces [admitting-calls-at-a-limit](admitting-calls-at-a-limit.md) and [undecided-calls](undecided-calls.md) for whole tables. Sharded tables keep their count.

*The code of what lost.* Kept room, displacement and deferred calls are at b8a2a260. Committing all replacements together was only reasoned about.

## What went

| mechanism | what it was for | what happens now |
| --- | --- | --- |
| Kept room | A `LockAll` that had coarsened in one table could not be refused in another. | It can. Its range stays until the release, as after a timeout. |
| Deferred calls | A call beside such a `LockAll` was not refused for keys that might never be held. | The owner judges it at once, by what it has granted. |
| Displacement | A coarsened transaction at its limit could take a shared range in place of its keys. | It must first unlock two keys, or take the range earlier. The error says so. |
| A kept limit | A limit that was lowered in mid-call did not refuse the call. | It does. |

Two known issues ended by this change of rule, and not by a fix. One was a `LockAll` that lost its room. The other was a try that waited for its own transaction; that try is now answered in one round trip.

## What else a model-run review tried to delete

Each trial ran for 2 to 7 s on two noisy cores, at b8a2a260. Only the first row was taken.

| mechanism | lines | without it |
| --- | --- | --- |
| kept room and displacement | 747 | the 19 scenes above; 2,000 seeds passed |
| thin grants | 1,095 | a node's CPU for a transaction rose from 3.0-4.3 µs to 7.2-10.3 |
| all gates | | `deep` fell from 3,895 a second to 489 |
| the hotspot's gate | 236 | simulated bystanders' p99 rose from 3 ms to 1.5 s |
| the race among callers of `LockAvailable` | 148 | `jobs` fell from 2,800-4,000 a second to 700-780 |
| shadows under long leases | 17 | all scenes and 5,000 seeds passed. It stays, since 17 lines do not pay for an argument that rule 12.6 covers every case |

## The tests

Scenes that asserted the old rule were deleted, or rewritten for the new one. The oracle changed in three places:

- A call that gets `ErrLimit` may leave a range if it names several tables. A call in one table still may not.
- A transaction's growth is now always judged by the owner's present limit. The allowance for a kept limit is gone, so this is stricter.
- A `LockAvailable` is now excused for a skipped key only if its grant says `Truncated`. That is stricter too.

## A wrong guess

With only the returned calls left in an ask's `Retry`, a plain slice seemed simpler than the pointer. It made each waiting call 8 bytes larger, and a scene with 8,000 waiters passed its bound of 3 KiB each.
The slice is read only once, before the first plan, so it is now an argument and no field at all.
