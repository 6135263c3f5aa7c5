# A wait that was lost with its owner aborted its own transaction, on a guess

Ids: none (found later). State: fixed.

**Found by** [the review of changed tests](../changed-tests-reviewed.md).

**How it showed.** A cycle through such a wait ended with `ErrAborted` for the waiter, whatever its weight. So did one that was no cycle, as when the holder had unlocked the key.

**Cause.** The searchers knew neither the wait's keys, nor whether its call had ended.

**Fix.** [Both are now checked](../lost-waits.md#a-true-verdict), and the weakest member gets `ErrDeadlock`. Rule 12.7 is gone.

**Test.** `TestACycleThroughALostWaitEndsInTimeAtItsSilentClientsCost`, `TestALostWaitThatIsOverMakesNoVictim` and `TestALostWaitMakesNoVictimOnceItsHolderHasUnlockedTheKey` in `lab/sim/world`.

**Since then.** Lost waits are no longer kept. [A silent client loses the locks that could be on a cycle](../silent-clients.md), with `ErrAborted` and whatever its weight (rule 12.6). Today's rule 12.7 is another.
