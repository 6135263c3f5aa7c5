# Keepers hold the record, and every start needs their promises

- **Problem.** Six scripts on real processes each got two clusters that granted one key: by a recovery that seemed to fail, one that was interrupted, one that had missed two moves, three old folders, two inits, and a mistaken one.
- **Options.** Add more cases to the claims and reservations; make recovery an offline step; or let up to 15 nodes keep the record, and have every start, recovery and init get durable promises from a quorum of them.
- **Choice.** The third, on the embedded etcd. `go doc ./internal/cluster/membership` has the rules and the proof.
- **Deciding number.** Keys held twice in the six scripts: some in each before, and none now. A second cluster takes 9 old folders of 15 keepers, where two were enough in a cluster of any size.
- **Status.** It stands. It replaces the claims of `init`, the reservations of `recover`, and the three rules of [named-coordinators](named-coordinators.md) that went by `--join` and by who had missed a move.

*The code of what lost.* The claims and reservations are in ae9974d2. The offline recovery was not built.

## How we knew

The old commands asked whoever was in reach, and went on without the rest. Each fix added a memory for the nodes that two commands had in common, and each left open the case in which they had none.
Refusing beside a silent node had been [built](bugs/two-inits-at-once-founded-two-clusters.md) [twice](bugs/a-recovery-that-had-failed-took-effect-later.md), and dropped because it cost convenience. "Whoever is in reach" is no quorum: two such sets need not meet.
An offline recovery would end late requests, but not two recoveries from different folders, and not old folders.

## What was built

One `Plan` serves a full start, a recovery and an init. Its maker asks each party for a promise, as Paxos does, and then for the rest:

| plan | rounds | takes effect when |
| --- | --- | --- |
| a full start, or a recovery with the keepers' quorum | promise, save, start | a majority of the keepers have its first record |
| an init, or a forced recovery | promise, adopt at one founder, adopt at the rest | that founder has the new id |

The second kind cannot simply save at a majority. A cluster that is half founded starts by itself from those folders, although the node that two inits share has gone to the other.
So its promise names its founders, and the next plan must get their word. That is the old claim's idea, kept in the one promise and for both commands. The cluster then begins with an ordinary full start.

What each part ends by itself, by the planted bugs that take it out again:

| without | the simulator finds, within 3,000 schedules |
| --- | --- |
| a quorum of keepers that is one more than a majority | two groups, from one old folder |
| all of three hearing of a change of keepers | the same |
| giving up every silent keeper in a forced recovery | two groups |
| waiting for silent seeds | two clusters |
| founders in the promise | two clusters, and two groups |

There are 34 planted bugs. The schedules find 17 of them, and tests that spell out one sequence find the rest. So passing schedules are evidence, and no proof.
After the last change of the rules, 80,000 schedules of all six kinds passed. They had 159,000 raft groups, 41,000 recoveries and 12,000 inits.

## What failed

- **A party accepted any higher generation.** The design has a party accept only if its folder is unchanged. That fails too often, since idle nodes learn from one another all the time, so a party checks instead that the plan has all that it has. The first version left out the founders of its last promise.
  At seed 2317 an init with a stale survey took a higher generation from a third, failed init, and overwrote a promise that it had never seen. The first 200 schedules had passed.
- **A new id emptied the folder, promise and all.** A node that was one recovery behind promised the next, then heard of the one between, and forgot its promise. Two forced recoveries then both served. It took 25,860 schedules to show, so run far more than the default after any change of the rules.
- **A voter that had never accepted passed for alive.** A plan goes on with four of five. If two more then restarted, the last two waited for the fifth for ever, since its attempt was unchanged. Seed 57,370 showed that.
- **Every keeper listened.** The wait for nodes that know better was asked of all parties, but only coordinators end it. No cluster with another keeper started again. The simulator missed it, since its nodes all listened.
- **Seeds were left to the grantors and a few owners.** Rule 9 does not stop an init at an emptied node that has no seeds. Only a call from a node that has it as a seed does, and that may be any one node. So every node now calls, with a greeting that gets an empty answer.
  That is one request a second from each node to each seed that is no coordinator. Its cost in a large cluster was not measured.
- **A cluster of two nodes began with two keepers,** and dropped one a moment later. A folder from that moment waited for the other node. It now begins with one.

## Choices that the design left open

- The coordinators are always keepers. Two keepers become one, since either's failure would stop both saves and starts. Other even numbers are kept: four start without one, where three cannot.
- The rest are chosen by a hash of their addresses. By name, one rack could hold a majority.
- A keeper that is told to stop is replaced first, if too few would be left. Otherwise scaling from seven nodes to three within a minute would leave a cluster that can never save again.
- A change of keepers that does not finish in 10 s is taken back. Both lists hold up a full start.
- An upgraded cluster chooses more keepers at once, and does not wait for an operator to allow it. Forgetting `--scratch` costs a forced recovery after a full stop, and forgetting to allow it would cost safety.
- A recovery keeps the version of the list of coordinators. Otherwise the unsaved records of two failed recoveries would pass for a finished move, and outrank the live group.
- An owner asks the keepers whether an epoch is saved, as it asked the coordinators. To write that fact into etcd would let a standby open shards while most keepers are down. It was not built.

## What it costs

A start after a full stop has one more round of synced writes, and waits for more nodes. Up to 15 folders are written at each change of the map, where three or five were. The controller greets the keepers once a second.

With `rowlock up --nodes 100` on six cores of a machine that other work also used, three alternating runs each gave:

| | ae9974d2 | with keepers |
| --- | --- | --- |
| to form, in seconds | 2.3, 2.6, 2.2 | 2.0, 2.5, 2.4 |
| to serve again after a full stop, in seconds | 5.8, 5.5, 5.6 | 6.3, 6.1, 5.8 |
| cores used when idle | 1.6, 2.3, 2.1 | 2.3, 1.5, 1.8 |

So a full start is about 0.4 s slower, and the rest is within the noise. In clusters of over 15 nodes `rowlock up` now gives only the coordinators as seeds.
Five coordinators that are the only keepers used to start with two empty folders, and now need a forced recovery for that: with one more that is old, a confirmed setting would be lost.

## Folders of earlier releases

Those of 0.1.0 and later only lack keepers, and their coordinators become those. Before 0.1.0 the settings and epochs were in a member of etcd. Each node applies the end of its own log to a copy of its database, with etcd's code for transactions, and writes the result as its record.
The term and the index of the last entry serve as generation and revision, so the ordinary full start picks the latest. Starting that etcd as a cluster of one was rejected, since it drops the entries that the member does not know to be committed, and a confirmed setting can be among them.
`TestWhatAnEarlierReleaseStoredOpens` uses folders and backups that the binaries of 3df8beb, 01b90d7 and ae9974d2 wrote.
