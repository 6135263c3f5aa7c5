# `rowlock locks` left out the locks of a shard that moved, and listed others twice

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** 64 transactions each held a key while a node was drained and undrained. 15 of 1,087 answers lacked some of them, and did not say `INCOMPLETE`. 81 had more than 64 rows.

**Cause.** The owners were asked by one map. The old owner could be asked after the move, and the new one before it or not at all. And both sides of a move have the shard for a while.

**Fix.** `locks`, `waits` and `top` read the map again afterwards. If a shard has moved, or its new owner has yet to open it, or its old one still shows it, they ask again, up to three times in all, and then say `INCOMPLETE`. A holding is listed only by the node that owns its shard in that map.

**Cost.** One more read of etcd for each question. A node that is cut off from etcd still answers by the map that it has. The console, which asks every second, is as it was.

**Test.** `TestAListOfLocksIsWholeThoughAShardMovesOrElseSaysSo` in `internal/node/inspect/move_test.go`, and `TestLocksListsEveryHolderWhileShardsMove` in `internal/node/move_test.go`. A first fix passed the former and not the latter: it missed a shard that the map had given to a node which had not opened it.
