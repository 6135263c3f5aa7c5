# A cycle of prepared transactions ignored their priorities

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Of two prepared transactions on a cycle, the one with fewer keys got `ErrDeadlock`, though its priority was the higher. That is against rule 14.1.

**Cause.** The highest priority stood for being prepared, and overwrote the real one.

**Fix.** An edge says that in a field of its own.

**Cost.** A change of the protocol.

**Test.** `TestOfTwoPreparedTransactionsTheLowerPriorityLosesItsCall` in `lab/sim/world`.
