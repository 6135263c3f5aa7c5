# `rowlock init` misses a healthy owner that has the named node as a seed

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it showed.** Only one node of a healthy cluster, which was no coordinator, had a certain address in its `--join`. An empty node started there with no other seed, and a mistaken `init` founded a second cluster of the same name, in four runs of four.

**Cause.** With a quorum, only coordinators call their seeds. This is what is left of [the race after a start](init-missed-nodes-that-had-not-yet-called.md).

**Fix.** Not tried. Every node could keep calling those of its seeds that it does not see in its cluster.

**Test.** `TestInitHearsOfAHealthyOwnerThatHasItsNodeAsASeed` in `internal/node/founding_test.go`.
