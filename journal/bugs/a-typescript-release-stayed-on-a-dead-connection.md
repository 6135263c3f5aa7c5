# After a cut of over 3 s, TypeScript's release stayed on the dead connection, and the locks stood for the whole lease

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A firewall cut a caller off for 4 s, and dropped its old connection for good. `release` rejected after 3 s, as documented. The node could be reached from then on, but the key came free only when the lease of 20 s was over.

**Cause.** Only a `KeepAlive` or a failed `Begin` replaced a silent channel. A transaction that is being released in the background gets no `KeepAlive`s, and new ones had gone to the next address. `close` had the same fault, since it stopped the `KeepAlive`s before it released.

**Fix.** When a `Release` goes unanswered on a channel that has no `KeepAlive`s, the library probes the node's port, and replaces the channel if that takes a connection. To go on sending `KeepAlive`s would have been simpler, but they overlap, and would keep a process alive for the whole lease of a dead node. `close` stops them only after its releases.

**Cost.** A probe every 1.5 s, and a new connection if the node is paused, until the release is confirmed or the lease is over.

**Test.** `TestATypeScriptReleaseInTheBackgroundLeavesADeadConnection` and `TestTypeScriptsCloseReleasesThoughItsConnectionIsDead` in `internal/node/gateway/typescript_test.go`.
