# A restart beside a dead minority: count the survivors, and hand over

- **Problem.** Where no node could take a dead coordinator's seat, one more restart stopped the cluster until an operator acted. Two marked tests showed that, with three seats and with five.
- **Options.** Trust the restarted folder. Take the dead one's vote away. Pledge for a time to save nothing alone. Or count the processes that have survived, and have one that stops by choice hand over.
- **Choice.** The last. It needs no clock, and assumes nothing new about folders.
- **Deciding number.** Four clusters of real processes that used to wait for ever serve again, each with an old folder at the restarted node. In 20,600 simulated schedules, with 1,500 hand-overs, there was no second group that the assumptions rule out, and no lost setting.
- **Status.** It stands. A crash with no keeper to spare is a limit, and not fixed.

*The code of what lost.* The pledge is close to [the pairs](bugs/a-restart-beside-a-dead-coordinator-stops-the-cluster.md), which were built and withdrawn. The rest was worked through on paper.

## Two questions

A new raft group must know that the old one has ended, and that it has all that was saved. `go doc ./internal/cluster/membership` has the rules, 7 and 13, and their proofs.

**Has it ended?** Two silent members of five might be a quorum, because a node that rejoins first removes its dead voter. A process that has voted, and has not begun to rejoin, knows that its own is still counted.
Beside two such *survivors*, the silent are at most two of four. For that to hold of groups which the survivors have missed, every group now begins with a dead voter for each absent coordinator.
Without those, a node with an old folder starts one group with each pair in turn. One of three is never a quorum, but the same rule asks for one survivor there, so a start after a full stop is as strict as it was.

**Is anything lost?** That is the keepers' question, and their quorum answers it as before. With a bare majority of them, only the restarted folder is in doubt, and the process that is leaving does not depend on it.
So it stops its member, waits until the others have stopped theirs, and all promise to save nothing more. The others remember that, in memory.

## Wrong guesses

- *The leaver could just tell everyone what it has.* Then it could start a group with one listener, come back old, and start another with a second. So a hand-over names its witnesses, and needs all.
- *Once the group has ended, nothing more is saved.* But the restarted node could hear of a committed change from a silent one, and complete its majority. So a process counts towards a save only once it has caught up.
- *A hand-over can end at the next promise.* In the simulator, a plan that failed at once then left the cluster waiting. It now lasts until its plan's record is saved. A plan that fails after that, or a witness that restarts, still uses it up.

## What no protocol can do

Assume that a majority of the keepers can confirm a setting, that one folder may come back old, and that nothing confirmed is lost. Let A, B and C be the keepers; for five, let A and C each stand for two.

1. C dies. B crashes, and comes back with its folder.
2. C is cut off from both. At the instant of that crash, B is cut off from A, and reaches C. They are a majority, and confirm a setting. B comes back with its folder as it was at that instant, and reaches only A.

A, and B's new process, see the same in both. To go on in the first is to lose the setting in the second, or to miss a change of seats and start a second cluster. `TestThreeOfFiveKeepersWaitAfterOneOfThemCrashes` runs such a history.

The one way out is to weaken the first assumption: B and C confirm nothing for longer than a restart may take. That is the pledge. It would turn this stop into another, after a different pair of faults, and would put clocks into a proof that has none.

Half of the keepers or fewer can save nothing, so they cannot start a group either, however the node has stopped.
