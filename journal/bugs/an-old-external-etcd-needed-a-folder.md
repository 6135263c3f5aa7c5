# An external etcd of 3df8beb was not upgraded by nodes with empty folders

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** Nodes with `--scratch` never joined. The log called the cluster's record damaged, the status advised `init`, and that refused.

**Cause.** The migration took the cluster's ID from a folder.

**Fix.** A node without one migrates under its `--cluster`, which gives the same ID as a folder would.

**Cost.** None.

**Test.** `TestWhatAnEarlierReleaseStoredOpens`, with empty folders, which failed without the fix.
