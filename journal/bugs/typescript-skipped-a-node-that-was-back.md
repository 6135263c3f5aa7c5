# TypeScript's begin skipped a node that was back

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** In a rolling restart of two nodes, 20 of 20 calls of `begin` failed once the second had stopped.

**Cause.** An address whose latest stream had been away was left out, however long ago that was. So both tries went to the dead node.

**Fix.** Each `begin` tries every address, and trouble costs an address only its present turn.
The first version always put such an address last. A second check showed that `attach` then never came back to it (`TestTypeScriptRepeatsAnAttachAtANodeThatWasOnceAway`). Java takes its addresses in turn, and did not have this bug.

**Cost.** None.

**Test.** `TestTypeScriptBeginsAtANodeThatWasAwayOnceTheOtherFails` in `internal/node/gateway`.
