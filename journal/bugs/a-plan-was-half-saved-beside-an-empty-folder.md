# Plans were half saved beside an empty folder and an unwritable one

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Of three keepers, one came back empty and one read-only. They made ten plans a second. `rowlock recover` said that nothing had changed, and took effect once the disk was mended.

**Cause.** The promise of an empty folder counted towards the majority, though that folder cannot save the first record. The retry of the command then took its own half-saved plan for that of another.

**Fix.** Only filled folders count, so the plan ends before any record is saved, and names the disk. The refusal of a late recovery no longer says that nothing has changed.

**Cost.** None.

**Test.** `TestARecoveryThatTooFewFilledFoldersCanSaveEndsAtItsPromises` in `internal/cluster/membership`.
