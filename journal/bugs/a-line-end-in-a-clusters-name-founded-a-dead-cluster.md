# A line end in a cluster's name founded a cluster that never served

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** `ROWLOCK_CLUSTER` came from a file with CRLF. `init` reported a quorum, but no shard served, and the status advised a recovery.

**Cause.** The name goes into an HTTP header, and only its length was checked.

**Fix.** A node refuses a name that a header cannot carry unchanged.

**Cost.** None.

**Test.** `TestAClustersNameThatNoRequestCouldCarryIsRefused`, which failed without the fix.
