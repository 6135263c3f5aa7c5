# Behind a balancer, TypeScript sent its KeepAlives to the wrong node for good

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** After one stall of 0.6 s behind a balancer of connections, every transaction of the client that lived to see a `KeepAlive` was aborted. A model-run check of the running system found it.

**Cause.** The library tried a new connection, which reached another node. It believed that node's `ended`, and kept the connection for all later KeepAlives, while transactions began on the old one.

**Fix.** A new connection counts only if its node knows one of the transactions, which the new field `unknown` tells. It then takes all requests, and not only KeepAlives. If for 1.5 s every try finds a node that knows none, the right one is taken to have restarted.

A model-run check of the running system found two holes in that. Each try opened two connections, the first as a probe, and at a balancer that takes two nodes in turn the probe could use up every turn of the right one. Now there is no probe while other nodes answer. And the 1.5 s could be counted from an earlier silence. Now they begin anew with each.

The rule above now applies only to nodes of 0.1.0. Two cases stayed open until answers named their node: [a connection that is reset](a-broken-connection-to-a-balancer-aborts-typescripts-transactions.md), and [a silence of over 1.8 s under a longer lease](behind-a-balancer-typescript-gives-up-a-long-lease-early.md).

**Cost.** If a node restarts and the old connection stays silent, its transactions hear of it 1.5 s later. Their trust ends as before. When a connection breaks outright, gRPC opens the next by itself, and if that reaches another node the open transactions are aborted, once.

**Test.** `TestTypeScriptStaysWithItsNodeBehindABalancer`, `TestTypeScriptFindsItsNodeWhoseverTurnItIsAtABalancer`, `TestTypeScriptForgetsTheOtherNodesThatAnsweredInAnEarlierSilence` and `TestTypeScriptBelievesInTheEndThatItsNodeHasGone` in `internal/node/gateway/typescript_test.go`.
