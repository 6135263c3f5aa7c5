# Java's run slept past its deadline

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A run with a deadline of 400 ms ended after up to 2 s, and called its function again.

**Cause.** It looked at the deadline only before it backed off.

**Fix.** The pause ends at the deadline, and `run` looks afterwards. TypeScript's pause already ended with its signal.

**Cost.** None.

**Test.** `runDoesNotCallItsFunctionAgainAfterItsDeadline` in `clients/java/test/Checks.java`.
