# One coordinator of three is dead, another restarts, and the cluster stops

Ids: m6. State: open.

**How it showed.** One coordinator is down, and another restarts with its own folder, by SIGTERM or SIGKILL. Nothing is granted until a node runs at the dead one's address, or an operator runs `rowlock recover`.

**Cause.** A member of etcd dies with its process, so the group has one live voter of three. A plan then needs all three, because the survivor cannot know that it has missed nothing.

**Fix.** Not reached. A trial had the leader remove the member of a coordinator that has been silent for 10 s, after which nothing commits without both others, so that either can vouch for a plan without the third. It broke the rolling upgrade, and is not in the simulator. It must also be checked against rules 9 to 11 of package membership, whose proof counts on every coordinator of three being a party.

**Cost.** None.

**Test.** `TestTwoOfThreeCoordinatorsServeAgainAfterOneOfThemRestarts` in `internal/node/coordinators_test.go`.
