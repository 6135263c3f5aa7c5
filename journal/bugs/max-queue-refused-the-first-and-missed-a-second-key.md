# --max-queue refused the first call of a queue, and missed those that came from another key

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, with no fault.

**How it showed.** Under `--max-queue 4`, the first call for a key came during a burst, and got `ErrLimit` while four later ones stayed.
And in a crowded table, 200 calls that had each waited for a row of its own all went on to wait for one hot row.

**Cause.** A call outside the gate did not count against later ones, and was [judged as an arrival](max-queue-counts-the-wrong-calls.md) when it came in. A call that moved to its next key was not judged at all.

**Fix.** A call from outside takes the place of the last, if that began later, as a repeated call does. Rule 4.11 now names that case.
A call is also judged whenever it is stopped at another key. If it had reserved that key, only earlier calls count against it.

**Cost.** A call that has waited for one key can get `ErrLimit` at the next. Under a limit, each such step walks through that key's queue.

**Tests.** `TestMaxQueueRefusesTheLastCallAndNotOneThatABurstKeptOutside` and `TestMaxQueueHoldsForCallsThatComeFromAnotherKey` in `internal/core/locktable`.
