# A client went to and fro between two addresses of one node

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In the simulator a client on a slow route replaced a healthy connection every 1.5 s, for nine seconds. Its probes were lost each time, and a cycle stood for 3.5 s.

**Cause.** The client knew the node by two addresses, and a connection by either fences the other. If the old one was seen to end before the new one was welcomed, its address was dialled again at once. That dial came through after the shards had gone over to the new connection, and fenced it in turn.

**Fix.** The client declines a connection to an address whose last one broke, if by now no shard is thought to be there and another node can be asked for routes (`isSuperseded` in `holder/dial.go`).

**Cost.** None. If a shard is later found at that address, it is dialled then.

**Test.** `TestAClientSettlesOnOneOfTwoAddressesOfANode` in `lab/sim/world/route_test.go`.
