# A table that pgfence has installed cannot be attached as a partition

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it shows.** `ATTACH PARTITION` fails with `trigger "rowlock_guard_rows" ... already exists` if both tables have been installed. It worked with 0.1.0. Nothing is lost. A tester of the running system found it.

**Cause.** PostgreSQL copies the parent's row trigger to the partition under the same name.

**What a fix needs.** A name for each table would leave the partition with two triggers, which would count each row twice. No fix has been tried. Dropping the table's `rowlock_guard_rows` in the transaction that attaches it should avoid the error.

**Test.** `TestAnInstalledTableCanBeAttachedAsAPartition` in `pgfence/pgfence_test.go`.
