# A node of the first release joined through an external etcd, and granted held keys

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A node of 3df8beb was started with an empty folder and the same `--etcd`. It took every shard, and granted a key 0.3 s before the trust of its holder had ended.

**Cause.** Only a node that joins checks versions, and that release does not. It could still decode the records.

**Fix.** The record of the cluster has a field that this release fails to decode, so it ends. A node adds the field to an older record when it starts.

**Cost.** The old node reports an error of JSON, and names no versions.

**Test.** `TestANodeThatChecksNoVersionCannotReadTheCluster` in `internal/cluster/placement`.
