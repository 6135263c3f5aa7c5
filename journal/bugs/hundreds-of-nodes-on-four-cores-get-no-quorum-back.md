# With 300 nodes on four cores, the coordinators do not get a lost quorum back

Ids: none (found later). State: open.

**How it showed.** 300 nodes shared four cores. Two of the three coordinators were killed, and started again 8 s later. The cluster was not ready after 35 s in any of three runs, nor after 65 s in another.
At 01b90d7 it was ready after 9 to 15 s. With 200 nodes it took 10 s, and with 300 on eight cores 7 s.

**Cause.** Mostly [the fix that lets the coordinators hear from nodes that know better](an-old-folder-took-settings-and-fences-back.md). A node without a quorum now calls each coordinator. The 297 other nodes then wanted 4.8 cores, where they had used 2.9.
With no core to spare the coordinators' greetings to one another miss their half second, and a call that times out is dialled again. An idle node also takes a third more CPU than it did, which was not traced.
All the nodes had one address and no TLS, so a coordinator also slowed them together, as one caller.

**Fix.** Not found. A coordinator that answers is now called once a second and not four times, which let 300 nodes found a cluster but did not cure this. With no calls at all, one run still failed.
To call a silent coordinator more seldom would let it start without hearing a node that knows better, and fences could then fall. So the fix that caused this stays: that bug gave wrong answers, and this one needs a machine with no CPU left.
What is left to try is one call that stays open for as long as the coordinator has no quorum.

**Cost.** None.

**Test.** `TestHundredsOfNodesOnAFewCoresGetTheirQuorumBack` in `internal/node/scale_test.go`.
