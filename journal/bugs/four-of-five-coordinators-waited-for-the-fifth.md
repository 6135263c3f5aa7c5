# Four of five coordinators waited for the fifth for ever

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** One of five coordinators was dead, and two more crashed and came back. Nothing was granted any more, and the status only said that it waited for an election.

**Cause.** A silent voter counts as alive. So the two members that were left could still have had a quorum with it, and never stopped. A plan to start etcd afresh needs four coordinators without a member.

**Fix.** A member stops after 10 s without a leader if the coordinators that answer are enough for a plan, and too few of them vote for an election.

**Cost.** If the fifth was only cut off for that long, the locks that its return would have saved are lost.

**Test.** `TestTheLastTwoMembersOfFiveStopWaitingForASilentThird` in `internal/cluster/membership/decide_test.go`.
