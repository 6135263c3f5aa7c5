# Heal within a short gap between faults

- **Problem.** In a storm of faults the coordinators were all in touch for under 0.7 s at a time, and sometimes did not heal for a minute.
- **Options.** A shorter election timeout; frequent elections while there is no leader; or an election only when a voter has come within reach.
- **Choice.** The last, with five other waits cut.
- **Deciding number.** After all three were killed, they voted again in 0.30 s at the median, against 1.50 s.
- **Status.** It is replaced by [named-coordinators](named-coordinators.md).

*The code of what lost.* This design, and the tests that this page names, are in 92dde55. The other options were not built, so they have no commit.

## The problem

[This storm](coordinator-healing.md#storms) sometimes ended with "a minute without healing":

    rowlock chaos --rate 500 --gap 700ms --faults 300 --seed 3 --nodes 3 --kinds kill-node,kill-leader,empty-disk,old-disk,pause-node,pause-leader,isolate-node,isolate-leader,separate-node,split-cluster,partition-pair,one-way-node,lose-quorum

A node loses its disk in the 4th or 5th second, and needs both others to come back. In the next minute all three are in touch only three times: for 0.59, 0.68 and 0.41 s.
**The wrong guess** was that this is too short for any system, and the verdict luck. We laid the nodes' debug logs beside the times of the faults. A healing is 0.1 to 0.3 s of work, and the rest was waiting.

| what the cluster waited for | how long | now |
| --- | --- | --- |
| an election timer, after a member started from its disk; twice if the longer log had first to learn the new term | 0.5 s and more | an election is called at once |
| the same, after a split vote: a partition heals, and both voters' requests arrive together | 0.5 to 1 s | the same |
| a follower that ignores elections, having just had a late heartbeat from a leader that had since stepped down | 0.5 s | it forgets that leader |
| a greeting, before any start from a disk | 0.6 s | not if the voters are unanimous |
| etcd's `Close`, when a learner is [restarted](coordinator-healing.md#the-six-second-rejoin) | 0.1 s | we close its ports, and do not wait |
| a learner's announcement that was lost with a leader | 6 s | it is restarted for that too |

The test is as it was.

## Elections

1. *A shorter election timeout.* Every slow disk or busy machine would depose a healthy leader.
2. *Call elections often for as long as there is no leader.* Each call ends the election under way, and etcd does not show whether there is one. On slow disks none would finish.
3. *Call them only when something has changed.* Chosen, and the only one built. A member without a leader greets the others every 50 ms. When a voter has come within reach, or it has itself just started,
   it lets its timer run out up to five times in 0.3 to 0.6 s, at doubling random intervals. An ordinary failover is left alone, unless the leader's node is back and says that it does not lead.

**Why that is safe.** Raft's safety does not depend on when a timer runs out, and reads go through a quorum, not a leader's lease. The call is a pre-vote, which members with a leader ignore.
Who may start, and so who can win, is unchanged. The price, by reasoning only: where an election takes over 0.2 s, the calls can delay it by 0.6 s.
etcd has no method for this, so we pass raft its own local messages. `TestRaftHeedsATimerThatRunsOutEarly` fails if raft drops them.
That went wrong once: a call just after a start, between etcd replaying its log and telling raft so, made raft panic, in one of some 50 runs of a test. A call now waits until raft has applied all that is committed.

## The wait for a greeting

It lets coordinators that an old disk has never heard of make themselves known. They can exist only if a majority of the voters on that disk took a change of voters. If all those voters answer, and every seat names the same ones,
there was no such change, unless two disks went back. A bare majority and an only voter still wait.

## A lost announcement

With all but this, one run failed in another minute, from the 139th second. A learner had caught up, and sat through three gaps "still catching up". Its leader had been killed just after it started, so we infer that its announcement went with it.
The old cure restarted only a learner that found its announcement in a snapshot, and only once. Now any new learner that has caught up, has a leader and is not ready is restarted, after 0.1 s and then twice as long each time.
It has never voted, so that is safe. `TestALearnerWhoseAnnouncementIsLostMakesItAgain` drops the announcement, and fails without the restart.

## Figures

Every run, three to six at a time on six cores. In none did a node crash, or was a lock, fence or loss wrong. All but five of them had debug logs.

| runs that passed | seed 3 | 1 (7 nodes), 4 (5 nodes, with `terminate-node,drain-node`), 5 (4 nodes) |
| --- | --- | --- |
| 7c7c94e | **5 of 6** | |
| with the elections | 3 of 3 | |
| and all the rest but the lost announcement | **5 of 6** | |
| and that | 4 of 4 | |
| 28a52c9, which also has heirs | 4 of 4 | 3 of 3 |

120 faults of all kinds on five nodes (`--seed 2 --rate 500`) passed at 28a52c9 too. So few verdicts prove little, and the logs say more. The three old runs that we read all missed the first of those gaps, and the one that failed missed them all.
The six traced runs of the last two rows all healed in the first. The longest healing is still 46 s, nearly all of it without a gap.

`go test ./internal/node -run xxx -bench 'Resume|Rejoin' -benchtime 20x`, once each, from the restart until the nodes vote:

| killed and restarted, of three | before: median, worst | after |
| --- | --- | --- |
| each in turn | 0.64, 0.92 s | 0.16, 0.48 s |
| the leader | 0.66, 1.00 s | 0.11, 0.19 s |
| the leader and another | 1.45, 1.81 s | 0.24, 0.32 s |
| all | 1.50, 1.73 s | 0.30, 0.38 s |

## What still waits

- Beside an empty disk, a majority of nodes that have just restarted [outwait a lease](coordinator-healing.md#what-the-six-seconds-are-for). That wastes gaps of 0.8 s in this storm, and safety needs it.
- etcd makes a member's ID from its address and the second, and refuses one that was removed. A node that joins twice in a second waits for the next.
- A call to etcd that first asks a silent member loses 0.2 s.

With six storms at once a healing took 0.5 s and more. A disk lost at about the 139th second has four gaps in its minute, of 0.3 to 0.5 s, so **on a machine that busy this seed can still fail.**
