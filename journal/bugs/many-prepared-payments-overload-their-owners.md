# Ten thousand prepared payments a second overload three nodes

Ids: none (found later). State: fixed before any release.

**Found by** a model-run `BenchmarkPreparedPayments` on 32 quiet cores, at 6774b9d9. [The figures](../the-log-of-prepared-locks.md#on-32-quiet-cores) are with the log's.

**How it shows.** Calls fail with `ErrUnavailable`, because an owner is overloaded. That was so in nine runs of nine. Without the log the same load was carried, and half of it still is.

**Cause.** One thread read a node's clients, the batches of its streams and their answers, and the log nearly tripled the batches. The disk was not the limit.

**Fix.** Small changes share a batch, and a crowded connection between nodes gets a thread of its own. [The trials](../many-prepared-payments.md) have the figures.

**Cost.** That load takes more than one core of a node, and a node with under four keeps to one thread. `Prepare` is still slower there than without the log, and 13,000 a second are too many.

**Test.** `go test ./clustertest -run XXX -bench PreparedPayments -benchtime 1x`, `TestSmallChangesShareABatchBesidePreparedBranches` in `internal/core/owner`, and `TestOnlyACrowdedConnectionHasAThreadOfItsOwn` in `internal/node/server`.
