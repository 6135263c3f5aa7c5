# An external etcd of 3df8beb was not upgraded by nodes with empty folders

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** Nodes with `--scratch` never joined. The log called the cluster's record damaged, the status advised `init`, and that refused.

**Cause.** The migration took the cluster's ID from a folder.

**Fix.** `rowlock init`, which the status advises, migrates such a cluster under its node's `--cluster`. That gives the same ID as a folder would.

**A first fix, which was undone.** Any empty node migrated by itself. A model-run test showed that one with a mistyped `--cluster` then named the cluster, and the right nodes stayed out.

**Cost.** None.

**Test.** `TestWhatAnEarlierReleaseStoredOpens`, with empty folders, which failed without the fix.
