# Behind a proxy and over a long route, the one early dial was lost in the break, and the next came too late

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Clients held a lock each through a proxy, with round trips of 120 ms beyond it. The way beyond the proxy broke for 0.7 or 0.8 s, and left their connections dead. All 16 lost their locks, against rule 17. None did of 16 that dialled every 80 ms, as all clients used to. With TLS, 80 ms were enough for 10 of 16.

**Cause.** [The pace of dials beside a sound connection](a-transparent-proxy-passes-for-the-nodes-kernel.md) brought this. It allowed one attempt before a second had passed. The proxy accepted that one during the break, and it led nowhere. The next began after a second, and its round trips did not fit into the rest of the lease.

**Fix.** In the four round trips before that second is over, the client dials at the usual pace (`mayHelp`). In the same trial, with round trips of up to 200 ms, it then lost no more locks than the clients that dialled every 80 ms. [Over longer routes both lose them](a-break-on-a-long-route-outlasts-the-lease.md).

**Cost.** A client dials a paused owner once more for each 20 ms of its shortest round trip beyond the first 20. Nearby clients dial as before.

**Test.** `TestAttemptsBesideASoundConnectionAreFewAndOutlastABreak` in `internal/client/driver/dial_test.go`.
