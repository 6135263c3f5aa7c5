# An earlier release's `Install` undoes pgfence's upgrade

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** After the upgrade, an old program called `Install`. New programs then failed until they called it again. This was seen once.

**Cause.** It replaces the functions with its own.

**Attempts.** None yet.

**Test.** None yet.
