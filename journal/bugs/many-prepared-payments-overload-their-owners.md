# Ten thousand prepared payments a second overload three nodes

Ids: none (found later). State: open.

**Found by** a model-run `BenchmarkPreparedPayments` on 32 quiet cores, at 6774b9d9. [The figures](../the-log-of-prepared-locks.md#on-32-quiet-cores) are with the log's.

**How it shows.** Calls fail with `ErrUnavailable`, because an owner is overloaded. That was so in nine runs of nine. Without the log the same load was carried, and half of it still is.

**Cause.** Not traced. At half that load the log adds a half to the CPU of nodes and client together.

**Attempts.** None.

**Test.** None that is marked. `go test ./clustertest -run XXX -bench PreparedPayments -benchtime 1x` fails.
