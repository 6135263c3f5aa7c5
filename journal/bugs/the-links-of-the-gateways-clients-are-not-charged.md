# The links that a node opens for its callers of the public API were not charged

Ids: none (found later). State: fixed.

**How it showed.** Two hundred callers that each held locks at two owners took 21 MiB, and were charged 0.8 MiB. With 256 callers and 16 owners, without TLS, the node grew by 90 MiB and spent 1.2 cores while they were idle. At the 68 KiB that a link with TLS is reckoned at, 256 callers and 64 owners would take about 1 GiB. That was not measured. It is outside rule 11's count, and more than the 512 MiB that operators are told to allow for all that is not counted.

**Cause.** Each caller has a client of its own in the gateway, with a link to every owner that it has used. Only the owner's end of a link is charged. That was always so, but [the fix](different-callers-shared-a-client.md) that keeps callers apart raised the number of clients from 16 to 256.

**Fix.** At `Begin` a caller pays for its client and for a link to every owner, out of the room for transactions. It pays beforehand because a link cannot be refused when it is needed: one call can open them all, and a transaction whose shard moves needs one to keep its locks. New owners and further drivers are paid for at a later `Begin`. An idle client goes to the next caller, with its charge, and is closed after 10 s. The aborted transactions that refer to it are forgotten then, or each would keep some 60 KiB. Fifteen callers at six owners under TLS took 4.9 MiB of live heap, and were charged 7.6.

**Cost.** Fewer callers fit at a node of a large cluster: at the default, with 64 owners, 28 with TLS and 68 without, by calculation. With a few owners 256 still do. The smallest node cannot serve the API at all beyond about 90 owners with TLS. After 10 s without a transaction a caller's next `Begin` dials anew, and `retry_of` an older transaction is ignored.

**Test.** `TestTheLinksOfCallersClientsAreCharged` and `TestCallersClientsStayWithinTheirRoomAndGiveItBack` in `internal/node/gateway/callers_test.go`.
