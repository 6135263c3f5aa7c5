# Fences fell when a backup from before a recovery was restored

Ids: m12, o4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A backup was taken, the cluster was recovered, and later that backup was restored, all with the defaults. Every new fence was lower than those in the storage.

**Cause.** `recover` and `restore` both skipped 10,000 epochs, so one recovery used up a backup's whole margin. No fixed margin is certain.

**Fix.** `restore` refuses unless it is given `--above-fence` or `--no-storage-keeps-fences`. The margin is now added above that fence too, since a paused writer may hold a fence that the storage has not seen.

**Cost.** A script that runs `restore` needs one more flag. With `--above-fence`, a restore or a recovery uses up to 10,000 more of the million epochs.

**Test.** `TestFencesRiseWhenABackupFromBeforeARecoveryIsRestored` in `internal/node/founding_test.go`, and `TestRestoreMustBeToldOfTheFencesInStorage` in `cmd/rowlock/restore_test.go`.
