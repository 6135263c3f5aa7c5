# A renewal that was left half done broke the public API, and cost the coordinators their quorum

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Two nodes had a new `tls.crt` beside the old `tls.key`. They logged that they kept the certificates in use, and were `ready`. But `Begin` of the public API failed there as an invalid call. And once their raft connections had broken, those could not be made again, so the death of the third coordinator stopped the cluster.

**Cause.** Two readers went past the node's `certs.Folder`, which keeps the last good files. Each client of the gateway loaded the folder anew, and etcd reads the files that it is given at every handshake.

**Fix.** The gateway's clients share the node's `Folder`. etcd gets copies of the files in use, which are kept in memory so that no key reaches the data folder.

**Cost.** Two more open files. On other systems than Linux, or without `/proc`, etcd still reads the folder itself, and the node warns of that.

**Test.** `TestCertificatesThatDoNotFitCostANodeNothing` in `internal/node/access/cluster_test.go`.
