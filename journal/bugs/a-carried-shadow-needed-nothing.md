# A shadow that a move had carried needed nothing, and so hid a cycle

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 1215015929 at `0e45de24`, a cycle through a dead client's wait had no edge after a move.

**Cause.** Waits are used again. A carried shadow kept two fields of the request before it, which had been a count.

**Fix.** Every arrival sets them.

**Test.** `TestAShadowThatIsCastAfterACountNeedsItsKeys` in `internal/core/locktable`.
