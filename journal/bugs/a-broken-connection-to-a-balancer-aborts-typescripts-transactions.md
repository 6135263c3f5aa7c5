# A broken connection to a balancer aborts TypeScript's open transactions

Ids: none (found by reading). State: open.

**Found by** a reader of the code.

**How it shows.** The client's address is a balancer of connections, and its connection is reset. The transactions that are open are aborted, although a caller that is back within a second should carry on. Later ones work, and no answer is wrong. A reader of [the fix for stalls](typescript-believed-another-node-behind-a-balancer.md) found it.

**Cause.** gRPC opens the next connection by itself, and sends the waiting requests on it. If that reaches another node, the library cannot tell it from its own node after a restart.

**What a fix needs.** The library would have to hold back every request after a break, and dial until a node knows its transactions. That has not been tried. To avoid the bug, give the client the nodes' own addresses, or have the balancer choose by the caller's address.

**Test.** `TestTypeScriptFindsItsNodeAgainWhenABalancerBreaksItsConnection` in `internal/node/gateway/typescript_test.go`.
