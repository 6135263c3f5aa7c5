# A caller with many clients gets a new ration of lock memory when its shard moves

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** A caller filled a node's lock memory as far as its ration allowed. After each move of the shard it took more, with new clients. After two moves another caller's transaction of one key was refused. A model-run review of the fix for clients found it.

**Cause.** Scarce memory [is rationed](small-transactions-filled-lock-memory.md) by client and by caller. A snapshot named no callers, so what arrived counted against a caller only from each transaction's next call, and these made none.

**Fix.** The first record of each client in a snapshot names its caller, [if that has drawn on a ration](a-shard-that-fills-its-new-owner-spends-a-fleets-ration.md), and an owner remembers that until the client connects, so the name also survives further moves. The scarce memory that arrives counts against that caller at once.

At first the empty name also meant that a snapshot names nobody, so a caller without a name still gained by a move. The test had been given a named caller, which hid that. The review found it. The field now tells the two apart. A running node names every caller, by its certificate or its address, so only tests and the simulator had such a caller.

**Cost.** A new field in a snapshot. A node of 0.1.0 drops it, so a move from there can still bring a new ration. A caller whose transactions fill the new owner is refused there from the move on, and not only from their next calls.

**Test.** `TestACallerWithManyClientsGetsNoNewRationWhenItsShardMoves` and `TestNorDoesACallerWithoutAName`, which is the original test, in `internal/core/owner/memory_share_test.go`.
