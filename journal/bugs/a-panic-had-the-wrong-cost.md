# A panic in a scrape ended the node, and one in a kill or a move did not

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** The first half showed in [the scrape during a move](a-scrape-during-a-move-ended-the-node.md). The second was found by reading: the node would have gone on granting from a lock table that had been left halfway through a step.

**Cause.** Whether a panic ended the node depended on whose goroutine it was on. Prometheus collects on one of its own, as does a node that asks the others for their reports, and nothing recovered there. A kill and an arriving shard come through `net/http`, which recovers from anything, and the owner's mutex was let go on the way.

**Fix.** The server has two ways to take an owner's mutex. `with` is for steps that can change locks: it keeps the mutex, and raises the panic again where nothing can recover. `look` is for those that only read: it lets go of the mutex, and leaves the panic to the request. The metrics and the questions to other nodes recover, and log the stack.

**Cost.** None.

**Test.** `TestAPanicWhileLookingCostsOnlyItsRequest` and `TestAPanicWhileChangingLocksEndsTheNode` in `internal/node/server/panic_test.go`, `TestAPanicInAScrapeCostsOnlyThatScrape` in `internal/node/metrics/metrics_test.go`, and `TestAPanicInAQuestionCostsOnlyItsAnswer` in `internal/node/inspect/status_test.go`.
