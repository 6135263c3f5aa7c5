# Two nodes of one name both get in if they join at the same moment

Ids: none (found later). State: open.

**How it showed.** Two processes with one `--name` were started together, and both joined. No lock is at risk, since shards go by incarnation. Commands refuse that name, and take an address.

**Cause.** A node looks for a namesake among the members, and registers afterwards. Both can look before either has registered.

**Fix.** Not reached. A node could look again once it has registered, and the later of the two could resign.

**Cost.** None.

**Test.** `TestOfTwoNodesOfOneNameThatJoinAtOnceOneIsRefused` in `internal/node/founding_test.go`.
