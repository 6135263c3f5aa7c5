# A TypeScript caller lost its locks in a cut of 0.9 s

Ids: a6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Packets were dropped for 0.9 s, and all the transactions of the process were aborted. The guide says that a caller which is back within a second carries on.

**Cause.** The library kept to its one connection, and TCP's next retransmission came after the lease had ended.

**Fix.** When no `KeepAlive` has been answered for 300 ms, each one is also sent on a new connection, and the first that answers takes the later ones. The guide tells other callers to do the same. gRPC cannot give up a dial or a handshake, which would keep the process from exiting. So the library first tries the port with a socket of its own, and closes gRPC's sockets itself.

**Cost.** A silent node gets about a dozen handshakes from each caller, and then one a second. The library uses a method of gRPC's credentials whose name begins with an underscore.

**Test.** `TestTypeScriptKeepsItsLocksThroughACutThatTCPIsSlowToGetOver` in `internal/node/gateway/typescript_test.go`.
