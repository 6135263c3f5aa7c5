# A part that would coarsen hid a dead client's cycle

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 83032938 at `c64af51d`, a cycle stood until a dead client's lease of 6 s had ended.

**Cause.** Under a longer lease, a `TRY` that meets a conflict leaves a shadow. One that was refused because it would coarsen left none, and its client died before it asked again.

**Fix.** Both leave one. That costs one more request when a spanning call coarsens under such a lease.

**Test.** `TestACycleThroughAPartThatWouldCoarsenEndsInTimeThoughItsClientDies` in `lab/sim/world`.
