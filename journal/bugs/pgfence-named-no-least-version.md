# pgfence failed on PostgreSQL 13 with a bare syntax error

Ids: none (found later). State: fixed.

**Found by** a model-run check of b8a2a260.

**Cause.** `CREATE OR REPLACE TRIGGER` came with version 14, and no least version was stated.

**Fix.** `Install` refuses an older server, and names the version that it needs. To drop and create each trigger instead would keep readers out, for a version that has been out of support since 2025.

**Test.** `TestInstallNamesTheLeastVersionOfPostgreSQL` in `pgfence`, which failed before. A real 13 gave the same message.
