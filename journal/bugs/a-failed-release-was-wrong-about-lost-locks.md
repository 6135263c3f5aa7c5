# The libraries' error for a failed release was wrong about lost locks

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** In Java `aborted()` was false though a rival had taken the key during the work. In TypeScript `aborted` was true though the work had returned with 433 ms of trust left.

**Cause.** Both went by the kind of error with which they gave up on a silent node.

**Fix.** Both go by what was known when the release began. Java says that locks may have been lost unless they were trusted then. TypeScript does not count the later loss of its stream.

**Cost.** None.

**Test.** `TestATypeScriptReleaseReportsNoLossThatCameAfterIt` in `internal/node/gateway`, and `aFailedReleaseSaysWhetherTheLocksWereStillTrusted` in `clients/java/test/Checks.java`.
