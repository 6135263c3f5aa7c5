# A broken connection to a balancer aborts TypeScript's open transactions

Ids: none (found by reading). State: fixed.

**Found by** a model-run review of the code.

**How it shows.** The client's address is a balancer of connections, and its connection is reset. The transactions that are open are aborted, although a caller that is back within a second should carry on. Later ones work, and no answer is wrong. A model-run review of [the fix for stalls](typescript-believed-another-node-behind-a-balancer.md) found it.

**Cause.** gRPC opens the next connection by itself, and sends the waiting requests on it. If that reaches another node, the library cannot tell it from its own node after a restart.

**Fix.** Every answer of the public API names its node, in the header `Rowlock-Node`. A request that another node has answered has done nothing there, so the library repeats it on new connections until one leads to the right node. If a `Begin` reaches another node, new transactions get a connection of their own, and the old ones go on looking for theirs.

**Cost.** One added header. The library finds its node only by trying, some thirty times in the default lease, so among dozens of nodes it may not in time. A `Begin` that reaches another node is released and repeated. A node of 0.1.0 gives no name, and with it the bug remains.

**Test.** `TestTypeScriptFindsItsNodeAgainWhenABalancerBreaksItsConnection`, `TestTypeScriptRepeatsTheRequestsThatABalancerLeadsAstray` and `TestTypeScriptBeginsAtAnotherNodeWhileItWaitsForItsOwn` in `internal/node/gateway/typescript_test.go`. `TestSoItDoesAmongHundredsOfNodesUnderTheDefaultLease` shows what is open. A fix for that would have nodes pass such requests on, and has not been tried.

**Now.** Any node passes a [stream](../one-stream-for-a-caller.md) on to the one that has it, so the first new connection will do. That costs one more hop until the stream next moves. The test of what was open is now `TestTypeScriptKeepsItsLocksThroughAResetAmongHundredsOfNodes`.
