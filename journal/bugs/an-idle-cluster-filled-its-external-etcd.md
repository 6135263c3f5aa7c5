# An idle cluster filled its external etcd in two or three weeks, and then could not fail over

Ids: m9. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** An etcd with its default settings reached its quota and refused every write. Leases went on and the status looked well, but the next owner that died was never replaced.

**Cause.** Each of the three grantors wrote a heartbeat four times a second, and etcd keeps every revision unless it is told to compact.

**Fix.** A grantor renews a lease of etcd's that has no keys, which writes no revision. The others ask etcd how long ago that was. A node of release 0.1.0 reads only the written heartbeats, so each member's record now says whether it reads these leases, and the grantors write as before while any member does not. Both kinds are always read. Rowlock compacts nothing, since others may share that etcd. A cluster of real 0.1.0 nodes and new ones kept its grantors and its locks through an upgrade and back.

**Cost.** A member's record has one more field. A new leader of etcd renews all its leases, so a dead grantor may be replaced up to 3 s later for each election. Failovers, moves and settings still leave a few revisions each, and the status does not yet show an etcd that refuses writes.

**Test.** `TestAnIdleClusterWritesNothingToAnExternalEtcd` in `internal/node/lease_test.go`.
