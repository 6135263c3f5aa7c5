# A stall of etcd that begins during a move aborts that shard's holders

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** A node was drained, and etcd was paused for 3 s just after the first move had been planned. The holders of one to six shards were aborted, in eight runs of ten. With a stall at a blind moment of the drain it was three runs of 37.

**Cause.** The owner checks etcd before it freezes a shard. If the swap of the record then waits, the shard stays frozen and its clients' leases are not renewed. The owner cannot serve it again, since the swap may yet take effect.

**Fix.** Not tried. The old owner would have to vouch for the locks until it knows the outcome, while the new one may already have opened the shard.

**Test.** `TestAStallOfEtcdDuringAMoveAbortsNobody` in `internal/node/move_test.go`.
