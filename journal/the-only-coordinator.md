# A cluster's only coordinator is never moved

- **Problem.** After the only coordinator had been moved, one old copy of its folder started a second cluster. So did coordinators that `rowlock recover` had given up, when they all came back, with no bad disk at all.
- **Options.** Have a lone coordinator wait for the nodes that it has known; give each move a new id; or never move it.
- **Choice.** Never move it. `--stopped` now promises that a folder is never used again, and a node asks its seeds before it starts etcd.
- **Deciding number.** None: the first two options are unsound, and the third deletes a case.
- **Status.** It stands. It amends [named-coordinators](named-coordinators.md).

*The code of what lost.* The move of an only coordinator is in ef87f2d, and the wait for every known node in 92dde55. A new id for each move was not built.

## How we knew

A review of the tests that went with the old design found one of safety that had no successor, `TestAnOldDiskOfTheOnlyVoterStartsNoSecondCluster`. The seeded schedules could not
have shown the gap: they gave a single coordinator no bad disk, except in the schedules that had no moves.

A model-run walk through the documents found the other. They said to change the number of coordinators by stopping a majority and recovering, and that a stopped node would follow if it returned.
We stopped the only coordinator, recovered with three others, and started it again. Both clusters said `ready`, and both granted the same key. Three of three did the same.
A coordinator asked only the coordinators on its own list, and none of those had heard.

## The options

A lone coordinator that starts with no operator cannot tell its present folder from an old one. Only the third option was built.

1. **Wait for every node that the folder knows of.** The old design did that. A copy from before the second node joined knows of none, so the hole stays, and a cluster of two waits for a dead node.
2. **A new id for each move.** The old copy has the old id, and starts the old cluster just the same. Clients that have just been dialled go by the name.
3. **Never move it.** Every group that the cluster can ever have is then at one address, and one process at a time has that. `recover` keeps to the same rule if the coordinator answers.

**The price.** A cluster of two can no longer be restarted node by node without aborting everyone, and it takes a backup and a restore to go from one coordinator to three.

Coordinators that were given up are in the same position, and nothing on their disks can tell them. That is why `--stopped` must promise more than it did, and the command now says so when it succeeds.
Asking the seeds is a courtesy to an operator who forgets, and no part of the proof. It delays a coordinator's start by half a second if a seed is silent.

**A surprise.** Two planted bugs, "a move leaves out a node" and "a move need not be saved", had been caught only in schedules that moved a single coordinator. Without those, 30,000 schedules
found neither. Each now has a test that spells out its rule for three coordinators, and `TestPlantedBugsAreCaught` requires that test to fail.

## What else the review found

- **A forgotten checkpoint stayed on disks.** After several disks have gone back, a node can tell a serving coordinator of a generation that the cluster has forgotten. That coordinator then ignored
  every real checkpoint as older, so with two of three nothing counted as saved. The old design had a test for this, which had gone too. It now reads from the quorum when its folder names another group.
- **A coordinator with an empty folder and another raft port voted.** Its member then stayed among the voters for good, and its next start with the same flags failed. It now waits, and says which ports to use.
- **The history checker excused too much.** It listed a fault twice for a client with a longer lease, so one fault of 0.9 s passed for two in a row and excused a late cycle. The default lease rides out such a fault too, so it now counts once.
