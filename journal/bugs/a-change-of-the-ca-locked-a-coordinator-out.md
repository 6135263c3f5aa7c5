# A coordinator that was away while the CA changed never voted again

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One coordinator of three was lost during the first step of replacing the CA, and came back with a certificate of the new one. It had no vote 90 s later. A restart of another coordinator mended that, and aborted everybody.

**Cause.** etcd reads the CA bundle only when a member starts, so the other two refused the newcomer. They renew their members only while the quorum can spare them, which needed the newcomer's vote.

**Fix.** A member dials its peers with the bundle that is in use at that moment. etcd has no public way to that, so the node registers its own transport for `https` with each of etcd's three. Members are still renewed, which ends their older connections.

To have the old CA sign the new one was not built: the CAs that `rowlock certs` has made may sign no other.

**Cost.** The node reads three more of etcd's private fields. Every test with TLS fails if a release of etcd renames them.

**Test.** `TestACoordinatorThatWasAwayWhileTheCAChangedVotesAgain` in `internal/node/access`.
