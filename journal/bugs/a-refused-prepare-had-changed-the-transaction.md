# A `Prepare` said that nothing had changed, when something had

Ids: none (found later). State: fixed.

**Found by** a model-run reading of the code, and two model-run checks from outside.

**How it showed.** In three ways. One that was refused for its name had released the branches of failed calls, with any range that those had coarsened. One that got `ErrLimit` from a second shard kept its name, and every later call failed. And a repeat through the public API got `INVALID_ARGUMENT` while its first copy went on to prepare the transaction.

**Cause.** The branches were released before the home had answered. A refusal for memory was passed on at any stage. The first copy counted as another call that was out.

**Fix.** Those branches are released once the home has given the name. From then on a shard without room is asked again, like one without a standby, and after 10 s the error is the `ErrUnavailable` of rule 27.5. Only the first `Prepare` needs the other calls to have returned.

**Cost.** A `Prepare` that meets a full node can take 10 s to fail.

**Test.** `TestANameThatIsInUseReleasesNoBranch`, `TestPrepareWaitsForLockMemoryOnceItHasItsName` and `TestARepeatOfPrepareSucceedsBesideOtherCalls` in `lab/sim/world`.
