# A coordinator whose disk hung counted as a voter

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One of three coordinators had a frozen file system. It kept its seat, the status said `ready`, and another was allowed to stop, which ended the quorum. `recover` then refused, because the frozen one saw a quorum.

**Cause.** A member counted as serving while it named a leader, and one that is stuck in a write names its last for ever.

**Fix.** Each member reads through the quorum once a second. If that takes 3 s under one leader, it reports no vote until a read succeeds.

**Cost.** One read a second at each coordinator.

**Test.** `TestAMemberWhoseWritesHangDoesNotCountAsAVoter` in `internal/cluster/coordinator`.
