# `Run` repeated work that a recovery had finished

Ids: none (found later). State: fixed.

**Found by** a model that read `Prepare` beside `Run`, and then showed it on three embedded nodes.

**How it showed.** A function under `Run` prepared its transaction. Another client attached and released it, as a recovery does when it has committed for a coordinator that seems dead.
The function's next call failed with `ErrAborted`, so `Run` called it again. The name was free by then, and the second attempt succeeded. A payment would have been made twice.

**Cause.** `Run` takes an abort to mean that nothing has committed. That ends with `Prepare`, after which others may decide the outcome.

**Fix.** Once `Prepare` has succeeded, `Run` returns the function's error, whatever it is.

**Cost.** A caller that prepares under `Run` must look up the outcome, and retry by itself.

**Test.** `TestRunDoesNotRepeatWorkThatAnotherClientHasAttachedAndFinished` in `clustertest`.
