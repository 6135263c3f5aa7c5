# A victim that fails while it is being told keeps the others waiting for its long lease

Ids: none (found later). State: open.

**How it showed.** A client with a lease of 30 s confirmed that its call waited, and lost power as the verdict left. No caller was told of the deadlock, and the other member went on waiting.

**Cause.** The verdict withdraws the victim's call, so no cycle is left for a sweep to find. The victim's locks must last for its lease (rules 15 and 17).

**Fix.** Not tried. The owner could keep the edge until the client acknowledges the verdict, and pass the member over once it is silent. But a client that has accepted the verdict and is then cut off looks the same to every owner as one that never got it, and its cycle would have two victims. So a fix trades rule 12's one victim for its 2 s.

**Cost.** None.

**Test.** `TestACycleEndsInTimeThoughItsVictimFailsWhileItIsTold` in `lab/sim/world/longlease_test.go`.
