# TypeScript dropped the release of a prepared transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The node was out of reach for 2.5 s just as `run` released a prepared transaction. The key was still locked 20 s later, though the library said that releasing goes on in the background.

**Cause.** The library ends a stream that has been silent for a lease, and left the rest to the node's leases. Those do not end prepared locks.

**Fix.** After such a release has failed, the client attaches at any node and releases again, once a second until a node answers. It names [its own revision](../attaching-by-revision.md), so it takes nothing from a client that has attached since. To keep the old stream for longer would not help once its node has died or forgotten it. Java cannot prepare, and Go was right.

**Cost.** The tries end with the client or its process. The locks then stay until someone attaches. This first version [had other gaps](typescripts-background-release-has-gaps.md).

**Test.** `TestAFailedTypeScriptReleaseGoesOnToFreePreparedLocksUnlessTheyAreAttached` in `internal/node/gateway`.
