# Beside an etcd that is over its quota the status is ready, and a stop aborts the node's transactions

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Another application filled a shared etcd. `rowlock status` said `ready`, so a rolling upgrade went ahead. A node that got SIGTERM gave up after 8 s and its holders were aborted, though etcd was mended well within its lease.

**Cause.** The status and [a stopping node](a-stop-during-a-stall-of-etcd-handed-nothing-over.md) tested etcd by a read, and a full etcd answers those.

**Fix.** Both also send an external etcd a write whose condition is never true (`placement.CheckWrites`). It changes nothing, but goes through etcd's log and its quota. An etcd that does not take it counts as away. The embedded etcd is not tested so, since nobody else writes to it.

**Cost.** Each status costs an external etcd one entry in its log, and a node that drains up to 20 a second. Beside a full etcd a status takes 1.5 s. A stopping node waits there for as long as its lease is good, or until a second signal.

**Test.** `TestAStoppingNodeWaitsForAnEtcdThatIsFullAndTheStatusSaysWhy` in `internal/node/move_test.go`.
