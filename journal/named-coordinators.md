# Coordinators are named, and etcd never starts from a disk

- **Problem.** Coordinators chose and replaced each other, and started from their disks on timers. A second cluster could still form, in four ways that were reproduced and in more with two bad disks.
- **Options.** Add cases to that design; name the coordinators, and restart etcd from the freshest disks; or name them, and start a new raft group from a small checkpoint whenever the quorum is lost for good.
- **Choice.** The third (3e5ab79). `go doc ./internal/cluster/membership` has the rules and the proof.
- **Deciding number.** Until a coordinator is moved, exclusion reads no disk at all. 300,000 seeded schedules, with a million raft groups, had no second group, no fence that fell and no setting lost.
- **Status.** It stands, but [keepers](keepers.md) now hold the checkpoint, and decide when a group may start, and the cluster [changes its coordinators by itself](seats.md). It replaces [coordinator-healing](coordinator-healing.md), [heirs](heirs.md) and [short-gaps](short-gaps.md).

*The code of what lost.* The old design is in 92dde55. The restart from the freshest disks was not built.

## How we knew

Each of these was seen at 3df8beb.

| way | what stops it now | test |
| --- | --- | --- |
| The founder's folder is emptied, and it starts 2.5 s before the others. | A node founds nothing. `rowlock init` does, and only if no coordinator has a cluster. | `TestAnEmptiedCoordinatorThatStartsFirstFoundsNoSecondCluster` |
| With `--expect 3`: one lost disk, two new nodes and a pause. | The same. | the same |
| Healthy nodes believe the etcd of an emptied founder, and drop their shards. | Every transaction is conditional on a key that names the raft group. | `TestNodesDoNotBelieveAForeignEtcd`, `TestAForeignEtcdIsNeitherBelievedNorWrittenTo` |
| A node with a wrong seed joins a stranger, and can become its coordinator. | A node is given its cluster's name, and only an operator makes it a coordinator. | `TestANodeWithAWrongSeedJoinsNoStranger` |

An empty folder has no id, and a node with one must rejoin with no operator. So the flags have to say which cluster is meant. They give a name and not the id,
because the id does not exist until `init`, and changes with `recover`.

These tests use flags that 3df8beb does not have, so they could not be run against it. We took each safeguard out again instead, and saw a test with real processes fail: the group's key, the name,
the client's check of the id, the rule against a bare majority, the wait for old leases, and the wait for a majority's disks. The first two rows have no safeguard to take out, since the code that founded is gone.

## The options

Only the third was built. The second was given up on paper.

1. **More cases.** Each of the last five had been the answer to the one before, and the simulator ran none of them.
2. **Restart etcd from the freshest disks,** once one more than a majority have reported. To compare logs it must read etcd's files. A member with an old disk then keeps its ID, so it can vote twice in a term, and
   it panics at the heartbeat of a leader that remembers more. The old code met both by writing a higher term into the log. The disks also disagree on who the voters are, since every rejoin changes them, and that is where the old proofs grew long.
   We saw no way to do this through etcd's public interface.
3. **Never restart a member.** The old design already gave up a member whenever it found a quorum. This gives it up in the other case too. What must outlive etcd is tiny: the id, the coordinators, the table settings and the highest epoch.
   Each coordinator keeps that in `node.json`. The question "could another group be alive?" is then answered by processes, which know whether they run a member, and not by disks, which do not know how old they are.

The third needs two things of its own. A change must reach a majority's checkpoints before anyone relies on it, so a setting waits for that, and an owner opens no epoch more than 100 above a saved one.
And the coordinators must agree on the new group, which takes a plan that all its parties accept before any starts.

It also brought something that we had not looked for. Nobody ever reads what etcd writes, so it runs without `fsync`, and a damaged etcd folder cannot keep a node from starting. We have not measured leases on a slow disk.

## What it costs

**A coordinator is no longer replaced at a new address by itself.** That is intended. It took heirs, `rowlock forget` and an informal proof, and still asked for an operator in four cases. Now it is `rowlock move-coordinator`,
which took 0.6 to 1.0 s in 14 moves at 4,000 transactions a second, and cost no node its lease. Until someone does that, three coordinators with one dead cannot survive the restart of another.

**Every lock goes with the raft group.** Before, when two of three coordinators restarted within a lease, the other owners kept their locks. Now everyone is aborted, and the new group outwaits the old leases.
For the same reason, restarting the only coordinator aborts everyone. A cluster of two used to hand that job to the other node, and [now cannot](the-only-coordinator.md).

Old is 92dde55. Times are on one busy machine, and ranges are over three runs.

| | old | new |
| --- | --- | --- |
| one of three is killed and started, until it votes: median; worst of 20 | 0.13 to 0.16 s; 0.58 s | **0.62 to 0.70 s; 1.14 s** |
| two of three, until all vote and have a lease: median; worst of 5 | 0.24 s; 0.99 s | **1.05 to 1.40 s; 2.21 s** |
| all three, likewise | 0.30 s; 0.40 s | 0.27 to 0.45 s; 0.86 s |
| all three, until every shard serves | 3.4 to 3.5 s | 3.7 to 3.8 s |
| a single node, likewise | 5.0 to 5.4 s | 3.9 to 4.1 s |
| one of five, while another is paused (two runs) | not measured | **8 and 18 s** |
| five coordinators of 50 idle nodes, share of a core | 25 to 31% | 21 to 28% |
| of 200 idle nodes (one run) | 60% | 56% |
| lines in `internal/cluster/placement` and `internal/node`, without tests | 5,891 | 5,930 |

A new member of etcd asks every other for its version, and waits seconds for one that is silent. The old code avoided that by writing the member's first log itself. Meanwhile the node serves its shards, and the quorum stands.

**The code is not smaller,** as we had expected it to be. The coordinators' own part went from 1,564 lines to about 1,360, of which the decisions and their proof are 470. The rest went to what is new: the checks of the id, `init`, `recover` and the move.

## What the tests found

- **A wrong guess.** A new member asks any one other for the ID at its own peer URL, and [a stale one names the old member](coordinator-healing.md#a-new-member-with-an-old-members-id). We made each URL unique by a user name in it.
  etcd compares URLs without that part, and `TestANewMemberNeverTakesTheIDOfAnOldOne` got the old ID at once. A learner now has a second peer URL, which leads nowhere and is unique.
- **A cluster that never healed,** at the 13,863rd schedule. Two members had not yet heard that a moved coordinator's member was removed. They counted it as alive, since nobody asks a node that is off the list, and waited for its vote for ever.
  A voter that is not on the list now counts as dead.
- **Two of three took 2.1 s to vote again.** The third still had a leader for a moment, so the two tried to join it and waited for a quorum. They now see from its voters that there is none (402e461).
- **A test that could not fail.** With the wait for a majority's disks taken out, the tests of full restarts still passed: the disks were simply quick. `TestNothingThatAMajorityHasNotSavedIsReliedOn` blocks two of them.
- **A node with a full disk ended** each time that it joined. That was found by reading, and `TestANodeWithAFullDiskStillServes` fails without the cure.

## The seeded schedules

`TestSeededSchedules` runs the real decisions against a model of etcd, with one, three or five coordinators. It has crashes, pauses, one-way cuts, late messages, moves, and old or empty disks: one at a time in three schedules of four,
and any number, with no moves, in the fourth, where only exclusion is required. It leaves out `recover` and leases, which the tests with real processes have. The steps between decisions are written a second time in the model.

We planted eleven bugs. Nine are caught, all within 6,000 schedules, and `TestPlantedBugsAreCaught` keeps them. **Two were not caught in 30,000:** a member that starts when only a majority have accepted, and a generation that ignores earlier plans.
Each needs a long and exact sequence, so each has a test that spells it out, in `decide_test.go`.

## Under load

Every promise held in each run, and the cluster healed with no operator. The storm is [the one that the old design often failed](short-gaps.md); it keeps the cluster down for half the time, so the share that fails varies widely.

| run | faults | transactions that failed |
| --- | --- | --- |
| the storm, three nodes, seed 3, old | 303 | 53% |
| the same, at 3e5ab79; at 37e34ae | 302; 301 | **65%**; 50% |
| the storm, five nodes, seed 12, at 3e5ab79 | 306 | 30% |
| `rowlock chaos --faults 100 --seed 21`, at 3e5ab79 | about 100 | 7.0% |
| `--faults 120 --seed 22`; `--seed 23 --nodes 4 --rate 2000`, at 37e34ae | 122; 121 | 6.0%; 5.9% |
| the audit with `--restore`: three nodes at 3e5ab79; five, with TLS and the public API, at 37e34ae | 30; 29 | no check was broken in 461,000 and 410,000 |
| 14 moves, then three of five coordinators killed and `rowlock recover`, recorded and judged by `rowlock check` | | every promise held in 243,000 |

`rowlock chaos` itself has no fault that moves a coordinator or recovers the cluster.
