# With 300 nodes on four cores, the coordinators did not get a lost quorum back

Ids: none (found later). State: fixed at the third attempt for whole cores, and open on a busy host.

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

**Test.** What is now `BenchmarkQuorumBack` in `internal/node/scale_test.go`, `TestACoordinatorWhosePortIsClosedIsCalledOnceASecond` in `internal/node/discovery/canvass_test.go`,
and `TestAStoreThatRestsAsksNothingUntilItIsWokenOrTheRestIsOver` in `internal/cluster/placement/placement_test.go`.

**What stayed open.** That test failed at `195041ee` in one of two runs on a quiet machine. The quorum came back, but ten seconds later a coordinator stood still, its lease lapsed, and it lost the others. Beside other loads the test failed at `90bf4139` too.
One attempt failed in two runs of two, also beside other loads, and was not kept: nodes that are joining called no seeds, and only a change of settings made them greet others. The test is unchanged, but for its mark.

**Its cause, as measured at `840e251a`.** The machine's other cores were busy throughout, which makes every figure higher and noisier than on a quiet one.

1. The idle cluster takes 3.3 of the four cores: 2.5 for the 297 nodes, and 0.8 for the coordinators. Over half of a node's part is Go's scheduler, which wakes it for leases, checks and timers.
   During the outage the cores have room, and the quorum is back in 2 to 4 s. It is the time afterwards that is tight: leases begin again while nodes are still joining.
2. A node whose check of etcd takes over a quarter of a second begins to call the coordinators. That is 900 calls a second in all, on top of the leases, and it fills the cores.
3. The kernel then gives a coordinator only its share among 300 processes, which is a tenth of a core, where it needs three times that. This is why one stands still after the quorum is back.
4. Calls now miss their half second. Each such call closes its connection, so there are up to 2,400 dials a second. A node that hears no coordinator also calls its seeds, and greets others five times as often.
   The load has risen because the coordinators are slow, and it keeps them so. `TestACoordinatorThatIsSlowIsGivenNoMoreWork` in `internal/node/discovery/canvass_test.go` shows this step in simulated time.

Two smaller loads come just after the restart. Each old incarnation keeps asking the new etcd, which can only refuse it, until three reads in a row have shown the new group. For one coordinator that took 12 s.
And `goesOnWithoutIt` compares with a folder that leaves out most changes, so it holds on nearly every node.
The later fixes do not seem to be the cause. Side by side, an idle node used 0.70% of a core at `90bf4139` and 0.73% at `840e251a`, and both fail when they are disturbed.

**A second attempt, which was not kept.** A call to a coordinator was waited for up to 2 s, while the next was made as early as before. A late answer spared the calls to seeds, but ended no rest.
A node ended its incarnation on a coordinator's word that it served a later group. `goesOnWithoutIt` compared with the node's map and had no say about seeds, and the warning in the log asked nobody.
On starved cores that left under 500 dials a second, and a coordinator had a fifth of a core. But leases and the 900 calls alone can keep the cores full. These runs of the test passed:

| what else ran on the four cores | `90bf4139` | `840e251a` | the attempt |
| --- | --- | --- | --- |
| nothing | | 4 of 4, ready after 8 to 10 s | |
| 60% of each was taken for 3 s, just after the first coordinator had joined again | 1 of 2 | 1 of 5 | 3 of 5 |
| 12% was taken throughout | | 0 of 2 | 0 of 2 |
| 20% (nodes that log each call, in one run) | | 1 of 2 | |
| 25% (nodes that log each call; one run had only a part of the attempt) | | | 0 of 2 |

That is too little gain for a change to the calls that keep an old folder from starting a second cluster. Making an idle node's six timers fire together was tried too, in `BenchmarkIdle` alone, and saved 9% of its CPU.

**The last fix.** [Nodes no longer check etcd, or call a coordinator, while that speaks on its lease link](../the-map-over-lease-links.md). A late call keeps its connection, and puts off the next.
The test then passed in three runs of three. It needs four cores to itself and judges time, so it has become a benchmark, with the same steps and the same limit.
`TestACoordinatorThatIsSlowIsGivenNoMoreWork` passes too. It now allows the one call a second that every node makes to a seed, which guards against a second cluster.

**Still open.** It was tried as a test again, on a virtual machine whose other cores were overloaded. The benchmark passed twice, in up to 13.6 s, and the test then failed in its one run, before any fault: the cluster did not form in time. That was not traced.
So `TestHundredsOfNodesOnFourCoresGetALostQuorumBack` is marked as expected to fail by timing.
