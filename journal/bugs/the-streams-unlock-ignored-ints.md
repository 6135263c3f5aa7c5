# The stream's unlock ignored keys in ints

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** It succeeded and freed nothing.

**Cause.** Only the calls for locks checked that field.

**Fix.** Every command of a transaction but `lock` refuses it.

**Cost.** None.

**Test.** `TestAStreamRefusesABadCommandAndCarriesOn` in `internal/node/gateway`.
