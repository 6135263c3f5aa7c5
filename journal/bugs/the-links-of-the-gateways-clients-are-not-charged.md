# The links that a node opens for its callers of the public API are not charged

Ids: none (found later). State: open.

**How it showed.** Two hundred callers that each held locks at two owners took 21 MiB, and were charged 0.8 MiB. With 256 callers and 16 owners, without TLS, the node grew by 90 MiB and spent 1.2 cores while they were idle. At the 68 KiB that a link with TLS is reckoned at, 256 callers and 64 owners would take about 1 GiB. That was not measured. It is outside rule 11's count, and more than the 512 MiB that operators are told to allow for all that is not counted.

**Cause.** Each caller has a client of its own in the gateway, with a link to every owner that it has used. Only the owner's end of a link is charged. That was always so, but [the fix](different-callers-shared-a-client.md) that keeps callers apart raised the number of clients from 16 to 256.

**Fix.** It was not tried. A client should be charged to its caller for each link that it opens, and be closed when it has long had no transaction. To charge beforehand for a link to every shard is simpler, but the smallest node would then serve only a few callers. The first fix stays: without it any two callers without TLS could cost each other their locks, while this needs over a hundred callers at one node of a cluster with dozens of owners.

**Cost.** None yet.

**Test.** `TestTheLinksOfCallersClientsAreCharged` in `internal/node/gateway/callers_test.go`.
