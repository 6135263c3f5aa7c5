# A planned stop with nothing prepared needed a recovery

Ids: none (found later). State: fixed. No release had it.

**Found by** a [model-run check](../checking-prepared-locks.md) on real processes.

**How it showed.** Five nodes were stopped one after another, with every prepared transaction released. At the next start, the last node's 12 shards waited for `rowlock close`.
With coordinators that own nothing and stop first, half of all shards did. After Ctrl-C, `rowlock up` did the same for each shard that had prepared lately.

**Cause.** An owner cleared its marks only at its own SIGTERM. The last ones had no quorum by then, and `up` kills its nodes.

**Fix.** A coordinator whose stop may end the quorum first asks every owner to clear its unused marks, and so does `up`.
Asking at every stop would have made a rolling restart cost each shard another write and save for each node.

**Cost.** One more admin route. A silent owner holds up such a stop for 2 s, if the cluster has marks.

**Tests.** `TestNodesStoppedInTurnRestartOpenWithoutPreparedLocks` in `clustertest/holders_test.go`, and `TestUpResumesOpenIfItStoppedWithoutPreparedLocks` in `cmd/rowlock/closure_test.go`.
