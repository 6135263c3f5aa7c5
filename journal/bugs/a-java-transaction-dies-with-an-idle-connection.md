# A Java transaction dies with an idle connection

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** On an otherwise idle client, the connection broke between `begin` and the first `lock`. That transaction then failed for good. It had no lock to lose.

**Cause.** A transaction is bound to its stream at `begin`, but joins it only at its first call. So the stream ends as idle.

**Fix.** The first call chooses the stream and joins it in one step. So it also passes over a node that has gone away since `begin`. TypeScript does not have the bug, since its `begin` joins at once.

**Cost.** A first call takes the client's lock once more.

**Tests.** `aTransactionOutlivesAConnectionThatBreaksBeforeItsFirstCall` of `TestJavaLibrary`, which failed before, and `TestATypeScriptTransactionOutlivesAConnectionThatBreaksBeforeItsFirstCall`.
