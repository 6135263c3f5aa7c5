# Hundreds of nodes kept small coordinators from a new quorum

Ids: none (found later). State: fixed.

**Found by** restarting two of three coordinators, each with a quarter of a core, beside 400 nodes with TLS.

**How it showed.** No shard served again within 45 s. The coordinators took one another for silent.

**Cause.** Every node called each coordinator at least once a second. One whose handshake was slow called again, and all those calls dialled together after 3 s.
Once a coordinator served, all the nodes joined at once, and etcd lost its leader.

**Fix.** A node does not call while its handshake is unfinished. A coordinator says how many call it, and over 100 then call less often and take turns to join. [The figures](../a-thousand-owners.md#after-a-lost-quorum).

**Cost.** After a full stop the last of 200 nodes joins up to about 6 s later, and the last of 1,000 up to 40 s. A coordinator that restarts twice within 4 s hears only a part of such a crowd before it makes its plan.

**Test.** `TestACoordinatorThatIsBehindWithItsHandshakesGetsNoPileOfThem`, `TestALargeCrowdCallsACoordinatorNoMoreOftenThanASmallOne` and `TestOnlyALargeCrowdTakesTurnsAtAnEtcdThatServesAgain` in `internal/node/discovery`.
