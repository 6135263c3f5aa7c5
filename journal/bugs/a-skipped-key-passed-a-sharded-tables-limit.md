# A `LockAvailable` that asked again for a skipped key passed a sharded table's limit

Ids: none (found later). State: fixed.

**Found by** the simulator: seed 40021998 at `2b190962`.

**How it showed.** A transaction held 6 keys under an exact limit of 5, against rule 9.2.

**Cause.** One part of a `LockAvailable` skipped a held key, and so kept no room for it. A concurrent `Lock` was admitted in its place, and waited.
Another part's shard was away, so the first part was given back. It was later sent again with its first total, which knew nothing of the `Lock`, and by then its key was free.

**Fix.** A round guesses its total whenever it is about to ask, and not once when it is planned.

**Cost.** None.

**Test.** `TestALockAvailableThatAsksAgainForASkippedKeyKeepsToTheLimit` in `lab/sim/world`.
