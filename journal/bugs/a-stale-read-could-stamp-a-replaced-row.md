# A stale read could stamp a row that a later holder had replaced

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A process was paused between its lock and its read. A later holder deleted the row and inserted it again. The first then read the new row and wrote it, while the second still had the lock. No update was overwritten unseen.

**Cause.** A new row has no stamp, and only increments were checked against the removals.

**Fix.** So is the first read of a row, against the latest 16,384 or more. Checking the floors too was tried. But a transaction logs what it frees only from its first increment, so a long one with a rollback could have been refused at every attempt. After that many removals the row counts as one that was only inserted, which no fence can protect.

**Cost.** A read sends its list of locks, and the first read of a row takes the long way. A holder that has replaced a row under one grant cannot read it under an earlier one, as was already so after an update.

**Test.** `TestAReplacedRowRefusesAnEarlierRead` in `pgfence`. `TestTablesOfEarlierReleasesKeepTheirFences` now leaves its first two stamps by the old function, where it used today's `Read`.
