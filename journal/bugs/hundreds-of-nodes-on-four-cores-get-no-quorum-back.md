# With 300 nodes on four cores, the coordinators did not get a lost quorum back

Ids: none (found later). State: open again, since its fix is not always enough.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** 300 nodes shared four cores. Two of the three coordinators were killed, and started again 8 s later. The cluster was not ready after 35 s in any of three runs, nor after 65 s in another.
At 01b90d7 it was ready after 9 to 15 s. An idle node also took a third more CPU than it had.

**Cause.** Nodes without a quorum took every core, so that the coordinators' greetings to one another missed their half second. [The calls that let the coordinators hear from nodes that know better](an-old-folder-took-settings-and-fences-back.md) had tipped the balance.
But a profile showed no single culprit: those calls, the calls and dials to etcd, and the greetings to other nodes each took a share, and most of the cost was in waking the process at all.
The same fix had given every idle node two timers, which woke it 14 times a second.

**Fix.** A node that is no coordinator, and has been without a quorum for 3 s, stops calling and dialling etcd until a coordinator says that it serves. It still tries for a second in about nine, in case etcd answers and the coordinators' other ports do not.
While a coordinator answers it and has no news, it asks around a fifth as often. A coordinator whose port is closed is called once a second, like one that answers: it cannot have begun to listen before that call. The two timers no longer run on an idle node that is no coordinator.
The 297 other nodes now use 1.8 cores without a quorum, where they took all 3.6 that were left, and the cluster was ready after 6 to 8 s.

One call that stays open was considered instead. But a coordinator whose machine has been reset does not close it, and would then start without hearing a node that knows better.

**Cost.** After an outage of over 3 s, a node that is no coordinator finds the quorum up to a second later. If it reaches etcd's ports but can greet no coordinator that serves, that can take 12 s.

**Test.** `TestHundredsOfNodesOnAFewCoresGetTheirQuorumBack` in `internal/node/scale_test.go`, `TestACoordinatorWhosePortIsClosedIsCalledOnceASecond` in `internal/node/discovery/canvass_test.go`,
and `TestAStoreThatRestsAsksNothingUntilItIsWokenOrTheRestIsOver` in `internal/cluster/placement/placement_test.go`.

**What is open.** That test failed at `195041ee` in one of two runs on a quiet machine. The quorum came back, but ten seconds later a coordinator stood still, its lease lapsed, and it lost the others. Beside other loads the test failed at `90bf4139` too, so whether the fixes between the two have made it likelier is not known.
One attempt failed in two runs of two, also beside other loads, and was not kept: nodes that are joining called no seeds, and only a change of settings made them greet others. What uses the cores then has not been measured. The test is unchanged, but for its mark.
