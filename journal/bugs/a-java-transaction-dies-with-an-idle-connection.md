# A Java transaction dies with an idle connection

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** On an otherwise idle client, the connection broke between `begin` and the first `lock`. That transaction then failed for good. It had no lock to lose.

**Cause.** A transaction is bound to its stream at `begin`, but joins it only at its first call. So the stream ends as idle.

**Attempts.** None yet.

**Test.** None yet.
