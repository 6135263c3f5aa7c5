# The links that a node opens for its callers of the public API were not charged

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two hundred callers that each held locks at two owners took 21 MiB, and were charged 0.8 MiB. With 256 callers and 16 owners, without TLS, the node grew by 90 MiB and spent 1.2 cores while they were idle. At the 68 KiB that a link with TLS is reckoned at, 256 callers and 64 owners would take about 1 GiB. That was not measured. It is outside rule 11's count, and more than the 512 MiB that operators are told to allow for all that is not counted.

**Cause.** Each caller has a client of its own in the gateway, with a link to every owner that it has used. Only the owner's end of a link is charged. That was always so, but [the fix](different-callers-shared-a-client.md) that keeps callers apart raised the number of clients from 16 to 256.

**Fix.** A caller pays for its client at `Begin`, and for a link to an owner before its first call there, out of the room for transactions. The link itself is never refused, since a transaction whose shard moves needs one to keep its locks; the new owner is paid for at a later `Begin`. An idle client goes to the next caller, with its charge, and is closed after 10 s. Fifteen callers at six owners under TLS took 4.9 MiB of live heap, and were charged 7.6.

The first form of this fix caused three bugs, which are mended.

- It charged every caller for every owner at `Begin`, so with 64 owners the 29th caller was refused even if each used one table.
- Links could fill the whole room. On the smallest node, fifteen callers with one transaction each left no room for 300 more. Links now leave an eighth of it.
- A client that was closed took its aborted and yielded transactions with it, since each would keep some 60 KiB. So `retry_of` was ignored after 10 s of idleness, and the retry lost its age and its weight. What a retry needs is now copied out.

**Cost.** At the default and with TLS, 256 callers fit only if each uses 4 owners or fewer, and 25 if each uses 64; without TLS, 11 owners and 59 callers. These are calculated. A better count would not remove the limit: at the measured 45 KiB a link, 256 callers of 64 owners take 720 MiB, and all of HTTP has 512. At first callers that started together [could all be refused](callers-that-start-together-are-all-refused.md), and a caller [paid for the links of an earlier one](a-caller-pays-for-an-earlier-callers-links.md). Since those were fixed, only the links that open transactions need count towards the limit. The smallest node cannot serve a caller of more than about 90 owners with TLS. After 10 s without a transaction a caller's next `Begin` dials anew.

**Test.** `TestTheLinksOfCallersClientsAreCharged`, `TestCallersClientsStayWithinTheirRoomAndGiveItBack`, `TestACallerPaysOnlyForTheOwnersThatItUsesAndLinksLeaveRoomForTransactions` and `TestARetryKeepsItsWeightThoughItsCallersClientHasBeenClosed` in `internal/node/gateway/callers_test.go`.
