# Behind a balancer, TypeScript gives up a long lease early

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it shows.** A transaction has a lease of 10 s, and the way from the balancer to its node is cut for 3 s. The library aborts it after 1.9 s. Its `Release` goes to another node, so its locks stay until the lease is over. No answer is wrong. A tester of the running system found it.

**Cause.** Once only other nodes have answered for 1.5 s, [the library takes its own to have restarted](typescript-believed-another-node-behind-a-balancer.md).

**What a fix needs.** To wait for the lease instead would leave a client with a long lease stuck for all of it after a real restart, which `TestTypeScriptBelievesInTheEndThatItsNodeHasGone` forbids. Answers would have to name their node, or new transactions would have to use another connection than the old ones. Neither has been tried. To avoid the bug, give the client the nodes' own addresses.

**Test.** `TestTypeScriptWaitsALongLeaseForItsNodeBehindABalancer` in `internal/node/gateway/typescript_test.go`.
