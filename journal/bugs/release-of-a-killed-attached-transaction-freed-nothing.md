# `Release` returned nil for a killed transaction that had been attached, and its locks stayed

Ids: none (found later). State: fixed.

**Found by** a model-run `TestPrepareAttachReleaseAndKillAnswerTrulyInAnyOrder`, on one seed of a world that had no standbys by mistake. It had passed 3,000 seeds with them.

**How it showed.** A client attached, and released just as an operator killed the transaction. `Release` returned nil, and the keys blocked others for up to 0.8 s more, against rule 16.1.

**Cause.** [An earlier fix](a-kill-during-an-attach-freed-locks-too-soon.md) kept the locks of any victim that had ever been attached, because the owner did not know whether the client before still trusted them.

**Fix.** The owner [now knows](a-name-was-enough-to-free-prepared-locks.md), and keeps them only then.

**Cost.** None.

**Test.** `TestAReleaseThatCrossesAKillFreesAnAttachedTransactionsLocks` in `lab/sim/world`.
