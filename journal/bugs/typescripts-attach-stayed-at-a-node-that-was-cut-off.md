# TypeScript's attach stayed at a node that was cut off

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** Repeated as documented, `attach` got `unavailable` from the same node for the whole 52 s of a cut, and the prepared locks stayed.

**Cause.** Only `begin` moved on from a node that said it was cut off.

**Fix.** Both take the addresses in one order, in which such a node loses its turn. An `attach` that fails with `unavailable` also moves on.

**Cost.** None. The first `attach` at such a node still takes 10 s to fail.

**Test.** `TestTypeScriptDoesNotRepeatAnAttachAtANodeThatIsCutOff` in `internal/node/gateway`.
