# A stall of etcd that begins during a move aborts that shard's holders

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A node was drained, and etcd was paused for 3 s just after the first move had been planned. The holders of one to six shards were aborted, in eight runs of ten. With a stall at a blind moment of the drain it was three runs of 37.

**Cause.** The owner checks etcd before it freezes a shard. If the swap of the record then waits, the shard stays frozen and its clients' leases are not renewed. The owner cannot serve it again, since the swap may yet take effect.

**Fix.** A client that has been told that its shard has left now waits for 10 s, in doubt, whatever its lease. A frozen shard reaps nobody, so its locks are all there when etcd is back.

A longer stall still aborted them. While the swap's outcome is unknown neither node may serve, and no timeout ends that safely. But clients that waited without any bound would wait as long for a cluster that is gone.
So a node that has the frozen shard, and its own lease, now says so when a client looks the shard up, and the 10 s begin anew. That word gives no trust, so a wrong one costs only time.

**Cost.** The shard does not serve during the stall, and its holders stay in doubt for as long. Three designs that keep the shard trusted were worked through on paper, and none was built.

- *The old owner vouches until it knows the outcome,* as it does for a heavy shard until the receiver has answered. That is unsafe. etcd may have applied the swap and stalled only for the sender. The receiver then opens the shard at once, since an inherited lease waits for nothing. It reaps a client that it does not hear, while the old owner goes on renewing that client's trust. The key is held twice.
- *The swap comes first, and the freeze after it.* The record would then name a receiver that does not have the state. It must wait for that, and be told to give up if the sender dies. Standbys make that possible, since the receiver could fall back on the mirrored branches.
  But coordinators refuse the old epoch once they see the swap. So an owner that did not hear of its own write would lose the lease of all its shards.
- *The old owner vouches for as long as the receiver allows.* The receiver would promise, again and again, that it has not opened the shard, and will reap nobody until a stated time. This looks safe, and is the one to try. It is a new lease between two nodes, which needs a new version of the protocol, a proof, and a model in the simulator. A mistake in it grants a key twice, whereas this bug only aborts transactions, and tells them so.

**Test.** `TestAStallOfEtcdDuringAMoveMayOutlastTheClientsLease`, and for a stall of 12 s `TestAStallOfEtcdDuringAMoveAbortsNobody`, in `internal/node/move_test.go`. `TestHoldersWaitForAFrozenShardOnlyWhileANodeSaysThatItKeepsIt` simulates one of 30 s.
