# One coordinator's read-only disk kept the others from starting after a full stop

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** One folder of three turned read-only while the nodes were down. That node ended at each start, and the other two waited for it. With a full disk they started without it, as the guarantees say of both.

**Cause.** A node claims its folder by opening a file for writing, and ended if it could not. So it never told the others that it cannot take part.

**Fix.** On a read-only disk the node opens that file for reading, and takes two locks on it that need no more: one against a process that writes, and one against another that reads. The rest is as with [a full disk](one-full-disk-kept-the-other-coordinators-from-starting.md).

**Cost.** None. A folder that has never been used is still refused, and so is that of a node with `--single`.

**Test.** `TestTheOthersStartBesideACoordinatorWhoseDiskIsReadOnly` in `internal/node/disk_linux_test.go`.
