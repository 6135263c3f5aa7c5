# A long Unlock at a crowded small node ended its transaction

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** With 128 MiB of lock memory and 1,500 open transactions, an `Unlock` of 465 KiB got `UNAVAILABLE`. The TypeScript library repeated it for 3 s, and then aborted the transaction. Before [the fix for late copies](a-late-copy-of-a-refused-unlock-freed-a-lock.md) it got `RESOURCE_EXHAUSTED` at once, and the transaction lived on.

**Cause.** A refusal must hold for every copy of a request. The node dropped a body that it had no room to decode, so it did not know what to go on refusing, and could only say that the outcome was open.

**Fix.** The node first takes in the bytes of an `Unlock`, which needs a tenth of the room that its decoded keys do. If the keys do not fit, it decodes only the handle, the number and the attempt. It answers `RESOURCE_EXHAUSTED`, and from then on refuses every `Unlock` with those three.

**Cost.** One more copy of each `Unlock`. After such a refusal a caller must raise `attempt` even for other keys. One that does not know that field, such as the TypeScript library of 0.1.0, has its unlocks refused until it has rolled back once. The answer is still `UNAVAILABLE` if an earlier copy has been begun, or if not even the bytes fit. An eighth of the room cannot be reserved, so the second takes other requests that fill it at that moment.

**Test.** `TestAnUnlockThatFindsNoRoomIsRefusedForGood` and `TestTheRepeatOfAnUnlockThatWasDoneIsNotRefusedForLackOfRoom` in `internal/node/gateway/rollback_test.go`.
