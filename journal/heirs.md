# Coordinators agree beforehand who may replace them

- **Problem.** One old disk and one partition made two clusters, because a coordinator had been replaced by a node that the old disk did not know.
- **Options.** Never start beside a silent voter; replace a voter only by hand; one heir for each voter; or up to two heirs, on which all coordinators agree beforehand.
- **Choice.** The last.
- **Deciding number.** None: a proof decided it. The two heuristics before it let a second cluster form in 3 runs of 3.
- **Status.** It is replaced by [named-coordinators](named-coordinators.md), which is close to the second option.

*The code of what lost.* This design, and the tests that this page names, are in 92dde55. The heuristics are in e483cff. The other options were not built then.

## The problem

The independent check made two clusters from one old disk and one partition. Of voters A, B and C, C is cut off. A new node D joins and takes its seat. A comes back beside C with a disk from before that.
A and C start as a bare majority of the voters that they remember, while B and D serve, and two clients hold one key. A and C see just what they would after a power cut that killed B, so no wait and no look at their logs can tell.
[Two heuristics](coordinator-healing.md#an-old-disk-and-a-replaced-voter) narrowed it: at most four nodes, and logs that end together. `TestAnOldDiskAndALatecomerMakeNoSecondCluster` got past both in 3 runs of 3.

## Options

1. *Never start a bare majority beside a silent voter.* The shortest proof. But a cluster of three with two nodes down would not resume when one returns.
2. *Replace a voter only by hand.* Then a cluster of four does not heal.
3. *Each voter records one possible heir, or that anyone may follow;* in the second case it behaves as in 1. Two rules, and a large cluster with three coordinators always has the worse one.
4. *Every roster names up to two heirs, and takes in nobody else.* Chosen, and the only one built. One rule for every size.

The controller nominates the best two spares in the roster. Each node writes the roster to its disk, and gives its revision in its renewals. Once all of the roster's nodes have, the nominees are heirs. The roster's nodes, those retiring, the heirs and the nominees are its **circle**.

**The rule.** A bare majority starts from its disks only if at most one node of the circle is silent, by the newest roster that any of them knows.

## The proof

Say that at most one disk is old or empty. Let R be that newest roster, of three nodes or more, and let all of its circle but one have answered.

*Nobody outside the circle has been chosen since.* The first such node was an heir, so every node of some later roster had that roster on disk. Those were three or more, all of the circle. Two of them answered, and one of the two has not gone back. It would know a newer roster than R.

*So no quorum is out of reach.* A quorum is two voters at least, and one of any two has answered. (A voter goes on alone only when its partner's disk is lost, which was then the one bad disk, and everyone has answered.)

*Nor can the silent node make one later with a node that answered.* That node's log either has the later voters, or ends while it is a learner. In the first case a member does not start if a majority of its own voters and one of a later log's can exist with nobody in common.
In the second, a bare majority does not start while a voter is missing and a node is silent. Otherwise the majorities overlap, and raft does the rest.

With one more than a majority of the voters, silent nodes do not matter: any change of voters was on two of those disks. Both checks are `maySplit`.
The proof is informal, and takes raft as given. It leaves out a node that joins by a stale roster and is removed again, and a [disk that names one voter](coordinator-healing.md#a-disk-that-names-one-voter), which has a rule and a window of its own.

## What it costs

- **A node that joins while one of three coordinators is silent cannot replace it.** The other two serve meanwhile. `rowlock forget` stands in for the missing consent, and a replacement at the same address needs nothing. A roster of four or five drops the silent one first, and needs no word.
- **Three of five, or two of three with a silent heir, wait** for an answer, an empty node at the address, or `rowlock forget`. Without a quorum that word travels in greetings, and counts as an empty disk. It lasts only as long as the command, since the address may be used again.
- A restart in the fraction of a second after an heir has joined as a learner, and before the dead voter is removed, waits in the same way.
- A cluster is not `ready` until its nominees are heirs, so that a kill straight after `rowlock up` heals by itself. On a busy machine four nodes came up in 0.9 to 1.1 s, against 0.3 to 0.8 before (three runs each).
- Folders from before this change have no heirs, and are read as they are. A copy from that time is outside the proof.

Some waits are gone: a cluster of three resumes however long one of the two was away, and a large one with three coordinators resumes beside a silent one.

Six [storms](coordinator-healing.md#storms) passed with it (b7dc036), of six that were run, three at a time on seven cores: 150 faults with seed 5 on four nodes (twice), 4 on five and 10 on seven; 300 with seeds 1 and 9 on seven.
Their nodes always return, so they show that the rule heals, and not that it is safe.

## What a second model-run review found

The same faults were put to real processes before the change (e483cff) and after it (760937c), once each, on a busy machine: kills, pauses, rolling restarts, drains and full stops, on 1 to 20 nodes.
Four healed by themselves before, and now ask for `rowlock forget`. The status said so each time.

| fault | now |
| --- | --- |
| Of four nodes, a coordinator and the heir are down for 9 s. The heir returns. | two serve, and the third seat stays empty |
| Three chosen coordinators among eight nodes. One is lost with both heirs. | the same |
| Four nodes get SIGTERM one after another, and the last does not return. It had taken the first one's seat. | the same |
| The heir of four nodes dies. Three seconds later all stop, and two coordinators return. | nothing is granted |

And no new heir is agreed while a coordinator is silent. With one of ten nodes' coordinators killed every 5 s, the two heirs ran out, and the quorum was lost at the fourth kill and at the fifth (two runs), against the seventh before (one run).
With each kill after the cluster was ready again, it outlived all seven.

An heir that is gone could be kept while a coordinator is silent, which would cure the first. But it would then be a second silent node, and a restart would stop the cluster. It is dropped.

**A true `rowlock forget` can make a second cluster,** which the guarantees had denied. C is cut off, its heir D takes the seat, D dies, and E takes it. A returns beside C with an old disk, and they wait for B and D.
Once D is forgotten they start, with B and E out of reach: 1 run of 1. That is an old disk and an empty one, so the proof stands, and the documents were corrected.

Three faults were mended.

- A roster that etcd had forgotten, after a start from an old disk, could go round in greetings because its revision was higher. On a disk it hid the true one. A node now checks what it has only heard against a quorum. This was found by reading: in six runs of the real schedule the next change of roster wiped it out.
- A cluster could be `ready` without an heir: before the controller had seen a new spare, or while a nominee's renewal was late.
- With five chosen coordinators, the seat of one that had returned went to each heir in turn, for a moment, before it got it back.

## What the test found

It wakes B the moment that A and C have a quorum. In its first run both then panicked: `need non-empty snapshot`. B had not been removed yet, and answered the new leader with a commit index past the end of the leader's log.
Raft then sends a snapshot, and etcd has none before its 101st entry, about a small cluster's first ten seconds.

1. *Cut B off in etcd's transport.* A member that ran all along does not know whom to cut, and if the partner dies B is needed.
2. *Ask etcd for a snapshot.* That call is a data race.
3. *The last coordinator to be seated pads the log to 110 entries.* Chosen, and the only one built.
