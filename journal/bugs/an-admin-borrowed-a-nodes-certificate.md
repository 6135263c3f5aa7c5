# An admin could borrow a node's certificate

Ids: a18. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** An admin gave `move-coordinator` an address such as `host:port/raft#`. The node sent a POST there with its own certificate, and so reached etcd, or replaced the connection over which a node gets its lease.

**Cause.** The admin interface's client joined the address and the path as text.

**Fix.** That client, which every such request goes through, refuses an address that has `/`, `?`, `#` or `@`.

**Cost.** None.

**Test.** `TestAnAdminCannotBorrowANodesCertificate` in `internal/node/access/cluster_test.go`.
