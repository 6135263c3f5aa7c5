# Without TLS, a web page could end a node through ports that nobody had been told of

Ids: a8, x1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A page that scanned the ports of 127.0.0.1 found the raft port of the embedded etcd, read the member's ID there, and sent one forged heartbeat. Raft panicked, and the node ended with all its locks.

**Cause.** The node guards the two ports that it advertises, and relays them to the member. But the member itself listened on two more ports of the loopback address, and nothing guarded those.

**Fix.** The member has no socket at all, with or without TLS. The node builds etcd's two servers itself, and relays to them through pipes in memory (`coordinator/ports.go`). Unix sockets were the other choice. They need a short path on a disk that takes them, and stay behind when a process is killed.

**Cost.** Port 7402 no longer answers etcd's plain HTTP (`/version`, `/health`, `/metrics`), nor its lock and election services. Nothing in rowlock used them.

**Test.** `TestANodeListensOnlyWhereItWasTold` and `TestAWebPageCannotReachEtcd` in `internal/node/callers/strangers_test.go`.
