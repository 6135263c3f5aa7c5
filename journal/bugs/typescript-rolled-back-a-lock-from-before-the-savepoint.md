# TypeScript rolled back a lock that was asked for before the savepoint

Ids: none (found later). State: fixed.

**How it showed.** `lock` was called, and then `savepoint` without awaiting it. A rollback to that savepoint freed the lock in about 40 of 50 runs. In Go a rollback frees only the calls that began after the savepoint. A tester of the running system found it.

**Cause.** The two requests raced to the node, and the savepoint had a start.

**Fix.** `savepoint` waits until earlier calls for locks have returned, and later ones wait for it. No request tells a caller that a waiting call has begun in the node, so nothing less would do.

**Cost.** A `savepoint` beside a waiting call waits as long as that does, and so do the calls after it.

**Test.** "a savepoint comes after the calls made before it, and before those made after it" in `examples/node/src/tests/client.test.ts`.
