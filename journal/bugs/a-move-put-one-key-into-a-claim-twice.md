# After a move, a key that one transaction had been granted twice broke the index, and was then granted to two transactions

Ids: t1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A `LockAll` named one key in two requests, and then the shard moved, by a drain, a join or SIGTERM. When that transaction released, another transaction's lock vanished from the index. A writer was granted a key that a reader held, `Validate` returned nil for both, and the node later panicked. It needed no fault and no setting.

**Cause.** Each part of a call has its own record of a key, in a claim that carries the part's id. A snapshot drops the id of a part that has been kept, so the new owner merged the two records into one claim. The key tree orders its entries by key, age and claim, so the two had the same place. `keyTree.removeFrom` took whatever entry its search found, and the second removal took the next one, which was someone else's.

**Fix.** A snapshot has each key once for each mode, level and provisional grant (`holding.withoutTwins`). Twins are left out when it is written, which protects a node of 0.1.0 that receives it, and again when it is read, since 0.1.0 writes them. Merely not merging the claims would not do, because a later range or a part that is given back makes claims anew and can merge them then. Nothing but a snapshot changes a claim's origin, and a claim satisfies any call of its own origin, so there is no other way to twins.

Every removal from an index now checks that it has found the very entry, and panics otherwise: in the key tree, the trees of spans, a run, a claim, a set of slots and a transaction's calls. The key tree also refuses a second entry in one place.

**Cost.** Writing and reading the snapshot of a transaction that holds some key in two claims looks its keys up once more. A broken index now ends the node. The format is the same. A move between two nodes of 0.1.0 during an upgrade still has the bug.

**Test.** `TestAReleaseAfterAMoveFreesItsOwnKeysAndNoOthers`, `TestAnUnlockAfterAMoveFreesAKeyThatWasGrantedTwice` and `TestASnapshotIsWrittenWithoutTwinsAndReadWithThem` in `internal/core/locktable/snapshot_test.go`, `TestABrokenIndexPanicsAndTakesNobodysEntry` in `internal/core/locktable/index_test.go`, and `TestADrainAfterAnOverlappingLockAllGivesNoKeyTwice` in `internal/node/move_test.go`. `TestPartsMovesAndFullMemoryKeepTheIndexesTrue` in `internal/core/locktable/parts_test.go` draws overlapping parts, full memory, surveys and a move at any step, and audits every index after each. Without the fix it finds the bug within its first hundred schedules.
