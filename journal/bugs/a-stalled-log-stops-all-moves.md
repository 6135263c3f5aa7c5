# One coordinator's stalled log stops all moves

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** The disk of one coordinator stalled, and its log was there. From the next failover on no shard moved, while the status said `ready`. A healthy node that got SIGTERM gave up after 8 s, and its holders were aborted.

**Cause.** The controller logged the failover, and that write never returned. Its node still renewed its lease, so it stayed the one that balances. A few lines were logged from goroutines of their own for this reason, but every other could block in the same way, and so could the embedded etcd's at the debug level.

**Fix.** All of a node's lines go through one queue (`internal/logqueue`). A line waits 20 ms at most, and not at all behind another.

**Cost.** Once 1 MiB of lines wait, further ones are dropped, and the log says how many when it has caught up. A node that is killed loses the lines that wait. One that ends by itself waits a second for them.

**Test.** `TestShardsFailOverAndMoveThoughEveryLogHasStalled` in `internal/node/log_linux_test.go`.
