# A later command of the stream made a `prepare` fail

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With a `validate` or a `lock` sent just after it, 38 of 40 prepares failed because "other calls" were out.

**Cause.** A `prepare` has a goroutine, so later commands reached the node's client first.

**Fix.** Until that client has the `prepare`, the node refuses the transaction's later calls as invalid, which the client does itself from then on. To start it in line would hold up the whole stream while it waits for a cancelled call.

**Cost.** A caller that does not wait for the answer, as `locks.proto` asks, now sees the later call fail, as in Go.

**Test.** `TestNoLaterCommandMakesAPrepareFail` in `internal/node/gateway`.
