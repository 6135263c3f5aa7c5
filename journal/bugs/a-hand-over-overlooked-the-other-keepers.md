# A hand-over overlooked the keepers that are no coordinators

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Of five keepers, three were fixed coordinators. One of those and another keeper were lost, and a second coordinator got SIGTERM and was started again. The cluster waited for the lost ones, though [a hand-over](../a-restart-beside-a-dead-minority.md) should have let it serve.

**Cause.** A survey asks the other keepers only if no coordinator serves, and the last one thinks that it does for a moment after its quorum has gone. The leaver so counted too few keepers, and left without a word.

**Fix.** It surveys again while a minority of the coordinators say that they serve.

**Cost.** A stop that ends the quorum lasts until the others have noticed that, and at most 5 s longer.

**Test.** `TestAHandOverCountsOnAKeeperThatIsNoCoordinator` in `internal/node`.
