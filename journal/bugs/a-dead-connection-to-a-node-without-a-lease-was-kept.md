# A client never again used a node that lost power while it had no lease

Ids: o6. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A node without a lease welcomed a client, and said so. Then its machine lost power, booted, and was given shards. The cluster was ready, but that client's calls to those shards waited for ever.

**Cause.** The client renewed only links to which a shard was bound, and asked for routes only on links without trouble. So it sent nothing on that connection, no answer was ever owed, and nothing showed that it was dead.

**Fix.** A link is renewed whenever a wanted shard that is not well is routed to it, and when its turn comes in the search for routes. The renewal draws a reset or a silence, and either leads to a new connection.

**Cost.** A node that lacks a shard gets about five small requests a second from each client that waits for that shard.

**Test.** `TestAClientNoticesADeadConnectionToANodeThatHadNoLease` in `lab/sim/world/route_test.go`.
