# A caller with many clients gets a new ration of lock memory when its shard moves

Ids: none (found later). State: open.

**How it showed.** A caller filled a node's lock memory as far as its ration allowed. After each move of the shard it took more, with new clients. After two moves another caller's transaction of one key was refused.

**Cause.** Scarce memory [is rationed](small-transactions-filled-lock-memory.md) by client and by caller. A snapshot names no callers, so what arrives counts against a caller only from each transaction's next call, and these made none.

**Fix.** Not tried. Each record of a snapshot could name its caller, in a new field.

**Cost.** None.

**Test.** `TestACallerWithManyClientsGetsNoNewRationWhenItsShardMoves` in `internal/core/owner/memory_share_test.go`.
