# The libraries stayed at a cut-off node after a call that took nothing

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** In TypeScript and Java, `run` hung for all 25 s that were tried at a node that was cut off, though its key was free. It had yielded once, or `lockAvailable` had taken nothing.

**Cause.** A transaction without locks leaves such a node. But every successful call counted as a lock, even `run`'s own call for no keys after a yield.

**Fix.** Only a call that took something counts.

**Cost.** None.

**Test.** `TestTypeScriptLeavesANodeThatIsCutOffAfterCallsThatTookNothing`, and Java's `aTransactionThatHasTakenNoKeysLeavesANodeThatIsCutOff`. Both failed without the fix.
