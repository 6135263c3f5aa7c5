# `rowlock give-up` returned before a start could do without the keeper

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One keeper of three was given up, and the power was lost as soon as the command had returned. Only a forced recovery could start the cluster.

**Cause.** The command returned once the operator's word was saved. A keeper that is given up counts as an empty folder until the list has changed, and a list of three needs all its folders.

**Fix.** If a list would lack its quorum without those keepers, the command waits until that list has been replaced, and that is saved. After 12 s it fails, and says what is missing.

**Cost.** Such a command takes as long as a change of the keepers.

**Test.** `TestGivingUpOneOfThreeKeepersReturnsOnlyOnceAStartCanDoWithoutIt` in `internal/node`.
