# A drain that had failed took effect later

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `rowlock drain` failed while etcd was away, and the node gave up its shards once etcd was back.

**Cause.** The node marked itself before it asked etcd, and kept the mark.

**Fix.** The mark goes back to what it was, also after a failed `--undo`. A drain that etcd has recorded goes on if its command fails later, and the error now says so.

**Cost.** None.

**Test.** `TestADrainThatEtcdRefusesLeavesTheNodeInService` in `internal/node`.
