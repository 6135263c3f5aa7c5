# The rule for silent clients aborts too many

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** A failover aborted a healthy settlement whose client was near the owner, and 300 ms from the standby. So did a pause of 0.95 s at a failover. And a paused client was aborted though only its own upgrade waited for its lock. None of these happened before [that rule](../silent-clients.md).

**Cause.** The next owner gives 0.75 s, or more by the distance to the owner before. `Reporter.Awaited` counts an edge from the transaction's own wait.
Rules 17.2 and 17.9 now allow the first two, and no argument shows that they must.

**Attempts.** None yet.

**Test.** None yet.
