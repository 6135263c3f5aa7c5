# A carried wait that found no room made the next call a grant of nothing

Ids: none (found later). State: fixed.

**Found by** the simulator, minutes after `c9faf816` had brought it in. The 1,000 seeds of the ordinary test had passed.

**How it showed.** With lock memory full, a call that had waited returned nil, and its owner had no record of its key. Another transaction could have been granted the same key.

**Cause.** A carried wait copied its keys, and was then refused room for itself. A wait that had never been charged was reused without being emptied. The next call in it took its keys to be copied already, and dropped them.

**Fix.** Every wait is emptied before it is used again.

**Test.** `TestAShadowThatFindsNoRoomLeavesNothingBehind` in `internal/core/owner`.
