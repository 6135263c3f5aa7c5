# An owner that was refused every lease was never replaced

Ids: m5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** One owner lost its path to etcd, and the list of the nodes that grant leases changed. Its shards were then served by nobody for as long as the cut lasted. With an external etcd that took only one fault, since a grantor that is cut off is dropped from the list.

**Cause.** The owner could not read the new list, so it asked under the old one and was refused. But each request still counted as a sign of life.

**Fix.** A request is no sign of life if its sender owns shards, names an older list, and says that it has no quorum while the grantor has one. The owner then becomes overdue, and is replaced like any other. Who is replaced plays no part in the safety of leases.

**Cost.** None. That owner's transactions were aborted before as well.

**Test.** `TestAnOwnerThatIsRefusedEveryLeaseIsReplaced` in `internal/node/lease_test.go`.
