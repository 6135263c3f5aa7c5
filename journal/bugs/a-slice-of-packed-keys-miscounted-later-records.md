# A range that absorbed packed keys in slices miscounted its holding

Ids: none (found later). State: fixed.

**Found by** the naive model of `internal/core/held`, at its 424th case from a new seed, once its keys had consecutive integers among them.

**How it showed.** A transaction had over 2,048 packed keys inside a range that it then asked for, and some of them again in a later call that was not packed yet. Afterwards `Grant.Entries` was too high until the release, which could coarsen or refuse it too soon. No lock was wrong.

**Cause.** A slice names the last packed call, and should take nothing from later ones. The search for records left that bound out. So it took their keys, while the count went by the bound and kept them.

**Fix.** The search has the bound. It costs nothing.

**Test.** `TestASliceOfPackedKeysLeavesLaterRecordsAlone`.
