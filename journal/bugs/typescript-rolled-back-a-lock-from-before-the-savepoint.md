# TypeScript rolled back a lock that was asked for before the savepoint

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** `lock` was called, and then `savepoint` without awaiting it. A rollback to that savepoint freed the lock in about 40 of 50 runs. In Go a rollback frees only the calls that began after the savepoint. A model-run check of the running system found it.

**Cause.** The two requests raced to the node, and the savepoint had a start.

**Fix.** `savepoint` waits until earlier calls for locks have returned, and later ones wait for it. No request tells a caller that a waiting call has begun in the node, so nothing less would do.

That made a later `noWait` or `lockAvailable` wait for another transaction, as a model-run review of the fix found. To send either it or the savepoint early would put some call on the wrong side. So it now fails at once as `invalid`.

**Cost.** A `savepoint` beside a waiting call waits as long as that does, and so do the calls after it. Before a call that may not wait, await such a savepoint.

**Test.** "a savepoint comes after the calls made before it, and before those made after it" and "a call that may not wait does not wait behind a savepoint either" in `examples/node/src/tests/client.test.ts`.
