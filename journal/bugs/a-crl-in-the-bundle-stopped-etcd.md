# A CRL in `ca.crt` stopped every member of etcd

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** The node took the file up. After a full stop the cluster did not start, and the log said only `x509: malformed serial number`.

**Cause.** Go skips the blocks of a bundle that are no certificates, and etcd refuses them.

**Fix.** etcd's copy of the bundle has only the blocks that Go takes.

**Cost.** None. Away from Linux, etcd still reads the folder's own file.

**Test.** `TestEtcdTrustsTheSameCAsThoughTheBundleAlsoHasACRL`, which failed without the fix.
