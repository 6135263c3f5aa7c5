# TypeScript stayed with a node that was cut off from its cluster

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Every `run` hung in its first call, although the client's other addresses worked. A model-run check of the running system found it.

**Cause.** Such a node answers `Begin` and `KeepAlive`, and a first call for locks waits for its shard without limit.

**Fix.** Both answers now say `cut_off` while the node has no lease. The library then begins at another address if one answers. A first call that waits at a node which has said so for 1.5 s fails with `unavailable`, if the client has other addresses.

At first that left out a transaction which had begun there because no other address answered, so it hung after they were back. A model-run check of the running system found that too.

**Cost.** One added field in each answer. While no node has a lease, each `begin` tries all addresses, and after 1.5 s every first call that waits fails, which `run` retries. Nodes of 0.1.0 do not say it.

**Test.** `TestTypeScriptLeavesANodeThatIsCutOffFromItsCluster` in `internal/node/gateway/typescript_test.go`.
