# A `LockAvailable` that timed out kept its range

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** A transaction at its budget called `LockAvailable`, and its deadline passed while the grant was on its way. It got no keys, but they and their gaps blocked rivals until the release.

**Cause.** Only `Lock` and its like waited to hear who had won the race. The simulator's check of rule 5.2 left `LockAvailable` out.

**Fix.** On a whole table it waits for the round that is out, and succeeds if that completes it. If it needs another round it fails, and rule 2.2 applies. To return the keys so far was rejected, since a caller would take it that no more were free.

**Cost.** It returns up to a round trip later, and 0.15 s later at most.

**Test.** `TestACancelledLockAvailableSucceedsIfTheRoundThatIsOutCompletesIt` in `internal/core/holder`, and the simulator's planted bug `cancelled-pick-loses-its-grant`.
