# A cancelled command of the stream kept its range

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A `lock` that coarsened was answered `CANCELLED`, and its range blocked rivals until the release. Without coarsening, its keys blocked them for some milliseconds after that answer. That may explain the refusals with no rival in [earlier checks](../checked-from-outside-again.md), whose records were not judged again.

**Cause.** A `cancel` abandoned the call, and so waited neither for a grant that was on its way nor for the answer to the UNDO. Rule 5.2 says that a grant which wins the race is reported.

**Fix.** A `cancel` withdraws the call, as the end of a context does. The libraries do not wait for its answer, so an `unlock` or a `prepare` first abandons its transaction's cancelled calls, beside which it would fail.

**Cost.** The answer comes one round trip to the owner later, and 0.15 s later at most. The Java and TypeScript libraries report a cancellation at once, so the time in which a grant wins unseen, and lasts until the release, is that round trip longer. A call that is abandoned can still leave its range, as rule 2.2 says.

**Test.** `TestACancelledCommandSucceedsIfItsGrantWonTheRace` in `internal/node/gateway`.
