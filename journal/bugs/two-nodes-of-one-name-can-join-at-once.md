# Two nodes of one name both got in if they joined at the same moment

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** Two processes with one `--name` were started together, and both joined. No lock was at risk, since shards go by incarnation. Commands refused that name, and took an address.

**Cause.** A node looked for a namesake among the members, and registered afterwards. Both could look before either had registered.

**Fix.** Once it has registered, a node also looks at those that registered between its first look and itself. etcd orders the two, so the later one finds the earlier, resigns and ends with the usual error. It has not asked for a lease by then, and so holds no locks.

**Cost.** One more read of etcd when a process first joins.

**Test.** `TestOfTwoNodesOfOneNameThatJoinAtOnceOneIsRefused` in `internal/node/founding_test.go`.
