# An upgrade made its own transaction count as awaited

Ids: none (found later). State: fixed.

**Found by** the simulator, in seeds 3651, 4052, 5528 and 7385 at 300797dc. No release had it.

**How it showed.** A silent client with a long lease lost locks that nobody else waited for, against rule 12.6. One that was cut off from another owner had its call there refused, against rule 12.7.

**Cause.** Waits share a claim, and its edges lead to all who hold the key. An upgrader is one of those, and the owner took any such edge to mean that somebody waits for the branch.

**Fix.** A branch is awaited only if another branch's wait needs the claim. Both rules ask that one function. A wait that joins a claim makes no new edge to its holders, so the owner keeps looking at an upgrader.

**Cost.** One look every 0.2 s at each branch whose upgrade waits.

**Tests.** `TestASilentUpgraderIsAwaitedOnlyOnceAnotherWantsItsKey` in `internal/core/owner`, and `TestATransactionsOwnUpgradeFailsNoCallForAnOwnerOutOfReach` in `lab/sim/world`.
