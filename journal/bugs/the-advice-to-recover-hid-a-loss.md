# The advice to recover hid that one old folder could lose settings

Ids: none (found later). State: the advice and the manual are fixed, and the loss is a limit.

**Found by** a model-run check from outside.

**How it showed.** Of two nodes, the coordinator returned on an old copy and the other with an empty folder. The status advised a recovery with no warning, and that lost a setting. The manual said that this takes several old folders.
So did a copy from a cluster of two, with the second node named as stopped.

**Cause.** An only keeper's folder is enough for a recovery that is not forced, and no other makes up for it if it is old. No folder in reach has the setting, so no recovery could keep it.

**Fix.** The status warns of that before it gives the command. It does so too beside an empty folder of three, which had the same gap. The manual and the command's help name both cases.

**Cost.** None.

**Test.** `TestTheOnlyKeeperOfTwoNodesWaitsForTheOthersFolder` in `internal/cluster/membership`.
