# A starved owner fails over again and again

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** An owner stood still for 1.2 s every 15 s. It got its shards back after each failover, and six stalls of six aborted a transaction. At c4073806 none did.

**Cause.** [Its longer lease now ends at 1 s](a-cycle-outlasts-a-slow-failover.md). It is then given no shards for only 10 s, with no back-off.

**Attempts.** None yet.

**Test.** None yet.
