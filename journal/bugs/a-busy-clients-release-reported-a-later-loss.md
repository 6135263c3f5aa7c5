# A busy client's `Release` reported locks as lost that had lasted until it was called

Ids: none (found later). State: fixed.

**Found by** `TestASilentZoneFailsNobodyUnderRunAndTheClusterSpreadsOutAgain`, under the race detector on shared cores.

**How it showed.** Three transactions called `Release` 0.24 s after their owner had fallen silent, and microseconds after `Err` had returned nil. They got `ErrAborted`.
So `Run` said that committed work had lost its locks, and it had not.

**Cause.** The client looked for doubt when it started the release, and not when it was asked. It was so busy that each call took 0.3 s, and the owner's trust can run out in such a wait.

**Fix.** `Txn.Release` notes when it is called, and locks that were trusted then are released as usual. That is the same as a request that the network has delayed.

**Cost.** One reading of the clock. [The public API had the same bug](a-release-through-the-public-api-reported-a-later-loss.md).

**Test.** `TestAReleaseThatStartsLateFailsOnlyIfItWasAskedForInDoubt` in `internal/core/holder`.
