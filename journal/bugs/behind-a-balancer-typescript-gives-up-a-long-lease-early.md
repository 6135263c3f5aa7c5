# Behind a balancer, TypeScript gives up a long lease early

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it shows.** A transaction has a lease of 10 s, and the way from the balancer to its node is cut for 3 s. The library aborts it after 1.9 s. Its `Release` goes to another node, so its locks stay until the lease is over. No answer is wrong. A model-run check of the running system found it.

**Cause.** Once only other nodes have answered for 1.5 s, [the library takes its own to have restarted](typescript-believed-another-node-behind-a-balancer.md).

**Fix.** [Answers now name their node](a-broken-connection-to-a-balancer-aborts-typescripts-transactions.md). If its own node does not know a transaction, the library believes that at once. If only others answer, its own may be dead or only out of reach, and a transaction that has been granted a lock lives on for its lease, as it would at the node's own address, though [its calls fail meanwhile](behind-a-balancer-a-dead-node-stalled-typescript-for-its-lease.md). The client is not stuck meanwhile: after 1.5 s new transactions begin on another connection, and those that have been granted nothing are aborted, so that `run` begins them again there.

**Cost.** If a node is gone for good, or comes back under another name, its transactions with locks hear of that only at the end of their lease. Their trust ends as before. With a node of 0.1.0, which gives no name, the bug remains.

**Test.** `TestTypeScriptWaitsALongLeaseForItsNodeBehindABalancer`, `TestTypeScriptDoesNotWaitALongLeaseForANodeThatHasRestarted` and `TestTypeScriptBelievesInTheEndThatItsNodeHasGone` in `internal/node/gateway/typescript_test.go`.
