# A large `Unlock` freed keys, and then failed with an error that says that nothing changed

Ids: c7, a24. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** An `Unlock` of over 4,096 keys failed with `ErrInvalid`, because a later key was too long or because another worker had begun a call in that table. `Validate` returned nil, and yet others could lock the first 4,096 keys. The public API did the same.

**Cause.** The client made one call for each 4,096 keys, and checked each only when it came to it.

**Fix.** An `Unlock` of any size is one call, checked once before anything is sent. It still leaves in batches. If a call for locks in its table begins meanwhile, all that is left goes first, so that call comes after the whole `Unlock`. `RollbackTo`, `Lock`, `LockAll` and `LockAvailable` were read for the same fault, and check all their arguments before they send anything.

**Cost.** All the keys are packed at once, as those of a `Lock` are, which takes memory in proportion to them while the call lasts.

**Test.** `TestAnUnlockThatIsInvalidFreesNothing` and `TestAnUnlockThatMeetsACallIsWholeOrNothing` in `strengths_test.go`, `TestACallThatBeginsDuringALargeUnlockKeepsItsKey` in `lab/sim/world/unlock_test.go`, and `TestAnUnlockThatIsRefusedFreesNothing` in `internal/node/gateway/service_test.go`.
