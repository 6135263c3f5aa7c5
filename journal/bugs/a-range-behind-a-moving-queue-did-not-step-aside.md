# A range behind a moving queue did not step aside

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 910107108 at c0e6f9a6.

**How it showed.** A table lock waited for an idle holder, and also stood in the queue of a hot key. It held up calls for all other keys of the table, against rule 4.7.

**Cause.** A waiter names one obstacle. A transaction's first call named the call ahead of it, whose queue moved, so its wait never counted as long.

**Fix.** A range looks for a long holder too, as the calls of holders did.

**Test.** The script `a_range_steps_aside_behind_a_moving_queue` in `internal/core/locktable`.
