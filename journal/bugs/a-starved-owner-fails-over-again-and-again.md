# A starved owner fails over again and again

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** An owner stood still for 1.2 s every 15 s. It got its shards back after each failover, and six stalls of six aborted a transaction. At c4073806 none did.

**Cause.** [Its longer lease now ends at 1 s](a-cycle-outlasts-a-slow-failover.md). It is then given no shards for only 10 s, with no back-off.

**Fix.** A node notices when it has stood still for long enough to lose its shards. The first time costs nothing. Each further time doubles its pause, from 20 s up to 320 s, and any stall of over 0.7 s within the pause renews it.
So the failovers end once the pause is longer than the time between stalls. The node forgets them 320 s after its pause has ended, or when it restarts.

To renew the pause with every delay of 0.1 s was not built. On a busy host all nodes have those, and would never get shards again. Nor do late answers double the pause: while the coordinators are away, every node has those.

**Cost.** A node that has recovered gets its share back later. Stalls 15 s apart still cost two failovers, and those a minute apart four. Each of those that are over 320 s apart costs one.

**Test.** `TestAnOwnerThatKeepsStandingStillStopsAskingForShards` in `internal/core/lease`.
