# A folder that could not be read was overwritten

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Nodes had once been run as root, which left `node.json` whole but closed to their usual user. They then replaced it, with no copy. Two of three lost a setting so. With all three, `init` was accepted and fences fell.

**Cause.** Any error in reading the file counted as damage.

**Fix.** A node does not start if it cannot open or read the file. Only one that it has read, and found damaged, counts as empty. The migration of a folder from before 0.1.0 made the same mistake with etcd's log.

**Cost.** A node whose disk gives read errors needs an operator.

**Test.** `TestANodeDoesNotStartOnAFileThatItCannotOpen` and `TestAnOldFolderWhoseLogCannotBeOpenedIsNotMigratedAsEmpty` in `internal/node`.
