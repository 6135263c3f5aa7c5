# An `Attach` during `Prepare` freed locks that `Prepare` then confirmed

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** `Prepare` returned nil, and a rival had one of its keys a second later. It took an `Attach` between the two rounds, and a preparer 5 ms further from the name's home than from its other shard: 10 of 15 tries.

**Cause.** The attacher took the home, found the other branch not yet prepared, and freed the rest as remains. Nothing kept that branch from being prepared a moment later, and `Prepare` never went back to the home. The search of all shards had the same gap: it took the branches side by side, so it could miss one before it had the home.

**Fix.** `Prepare` asks the home last as well as first, and `Attach` always takes the home before any other branch. Whichever reaches it later loses. [The states](../states-of-a-prepared-transaction.md) have the options.

**Cost.** `Prepare` takes three round trips in place of two, unless the home is its only shard.

**Test.** `TestAPrepareThatAnAttachOvertakesFailsOrKeepsItsLocks` in `lab/sim/world` has both routes. `TestPrepareAttachReleaseAndKillAnswerTrulyInAnyOrder` races them at random.
