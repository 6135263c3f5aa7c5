# A `Release` that was sent under trust reported a loss if it came late, or was of prepared locks

Ids: none (found later). State: fixed.

**Found by** a model-run review of [an earlier fix](a-release-through-the-public-api-reported-a-later-loss.md), which listed these cases under its cost.

**How it showed.** Committed work was told `ABORTED`, though its locks had lasted until it asked to release. The request had to arrive 0.8 s after the news of a loss, or after a lease had ended, or be for a prepared transaction.

**Cause.** Once the client had given a transaction up it no longer waited for every owner, and so could not say nil. It noted how long the locks had lasted for only one kind of loss, and not if they were prepared.

**Fix.** Every loss notes that time. A release that was called before it waits for every owner after all, and for a prepared transaction goes again to every listed shard.

**Cost.** Such a release waits for an owner that is away, as it would have if it had come in time. A prepared transaction whose caller's lease has ended needed [another fix](a-late-release-under-trust-left-prepared-locks.md).

**Test.** `TestAReleaseThatWasCalledUnderTrustSucceedsHoweverLateItStarts` in `lab/sim/world`, and `TestAReleaseThatWasSentUnderTrustSucceedsThoughItArrivesAfterTheLease` in `internal/node/gateway`.
