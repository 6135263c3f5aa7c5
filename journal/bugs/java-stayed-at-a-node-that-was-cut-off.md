# Java stayed at a node that was cut off and refused every call

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The first address had restarted and could not join its cluster. At two transactions a second, 60 of 60 failed over 27 s, though the second address was healthy.

**Cause.** The library counted how long its node had been cut off only in ticks that found calls out. This node refused them at once.

**Fix.** That time is counted while the stream is idle too. TypeScript leaves such a node at once, and was right.

**Cost.** An idle client may leave a node that has since recovered.

**Test.** `rareTransactionsLeaveANodeThatIsCutOffAndRefusesThemAtOnce` in `TestJavaLibrary`.
