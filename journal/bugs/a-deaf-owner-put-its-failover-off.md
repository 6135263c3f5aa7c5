# An owner that could send but not hear put its failover off

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 83099540 at `c64af51d`, such an owner was replaced after 1.85 s at the default lease. A victim's grace then took a cycle past 2 s.

**Cause.** A node whose request is unanswered asks for a lease of 1.2 s. Each of its four requests counted that anew.

**Fix.** It counts from the first of them, until an answer comes. A route that turns very slow at once can now leave the lease lapsed for 0.2 s longer, which aborts nobody.

**Test.** `TestANodeThatHearsNothingAsksForNoMoreThanLong` in `internal/core/lease`.
