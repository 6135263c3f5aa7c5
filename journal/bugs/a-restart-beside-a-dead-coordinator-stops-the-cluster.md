# One coordinator of three was dead, another restarted, and the cluster stopped

Ids: m6. State: fixed.

**How it showed.** One coordinator was down, and another restarted with its own folder, by SIGTERM or SIGKILL. Nothing was granted until a node ran at the dead one's address, or an operator ran `rowlock recover`.

**Cause.** A member of etcd dies with its process, so the group had one live voter of three. A plan then needed all three, because the survivor could not know that it had missed nothing, and the folder of the one that restarted may be old.

**Fix.** Once the third has been silent for 10 s, the other two pair up. Each pledges that its disk will take only what the other has heard, so whichever of them survives has every saved change in memory, and vouches for a plan of two. These are rules 12 to 14 of package membership, and its comment has the proof. Release 0.1.0 never pledges and is never trusted, but it takes a plan of two.

A trial had removed the silent coordinator's member instead. That was not taken. A member that is removed while it is cut off still says that it votes, so it still counts towards a saved change that the survivor may lack. A late removal can leave a single voter. And a coordinator that was only cut off could no longer take the place of one that fails.

The simulator's first checks, which wait for two groups or a lost change, caught none of eight planted weakenings of these rules. So it now checks after each step of a coordinator that trusts that it would be right to vouch at once. That check found two holes in the first version of the fix: a third coordinator that had missed the last move, and an epoch that the partner had from an earlier group. The final code passed 1,002,000 schedules of `TestPairs`, in which a pair started 752,657 groups. A third of them have processes that act as release 0.1.0 does. Real processes showed one more fault, only now and then: beside a silent peer etcd can take too long to close, and the survivor gave up its trust when it abandoned such a member.

**Cost.** The restart still aborts every transaction. While two are paired, they ask each other for a report once a second, and a change takes one more round of greetings to be saved, which is about a second and a half beside a machine that is silent. If the third was only cut off, and one of the pair is lost before it returns, nothing can be saved until the lost one's address answers: locks and failovers go on, but settings and moves of coordinators wait. That is [an open bug](a-pair-saves-nothing-once-one-of-the-two-is-lost.md). Because a folder may be old, the cluster still waits if the restart comes before the two have paired, or if both restart. It also waits if the dead one had missed the last move, or [the survivor is that move's newcomer](a-restart-beside-the-last-newcomer-stops-the-cluster.md). Reports have five new fields, and the protocol's version is the same. [Five coordinators](a-restart-beside-two-dead-coordinators-of-five-stops-the-cluster.md) do not pair.

**Test.** `TestTwoOfThreeCoordinatorsServeAgainAfterOneOfThemRestarts`, `TestAPairLosesNothingWithAnOldFolder` and `TestAPairSavesNothingThatOneOfThemHasNotHeard` in `internal/node/coordinators_test.go`, and `TestPairs` in `internal/cluster/membership/pair_test.go`.
