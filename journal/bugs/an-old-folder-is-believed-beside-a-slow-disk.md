# An old folder is believed once the other disk has been left out

Ids: none (found later). State: fixed before any release.

**Found by** [a model-run second reading](../logs-and-leases-read-again.md), and then shown in the simulator and on real nodes.

**How it showed.** One of a shard's two disks lagged for 0.3 s, so its log of prepared locks went on with the other disk alone. Both nodes then stopped, and someone put back a copy of that other folder from the time since.
The log in it was trusted, so a rival got a lock that had been prepared later.

**Cause.** An old log is noticed only by comparing it with another disk's. The simulator knew that, and never spoilt such a folder.

**Fix.** A third node's disk takes the place of the one that lags, and the mark names it. If no node can, the log is never whole on its one disk, so a power cut leaves the shard closed.
[A spare disk](../a-spare-disk-for-the-log.md) has the other options.

**Cost.** While a spare stands in, a restart waits for that node too. A cluster of two nodes needs a recovery if it loses power while a disk is left out.

**Test.** `TestAnOldFolderIsNotBelievedBesideASlowDisk` in `lab/sim/world`, `TestAnOldFolderIsNotBelievedBesideADiskThatIsLeftOut` in `clustertest`, and the planted bug `lone-log-restored`.
