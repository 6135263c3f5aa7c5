# Over a long route, a break of under a second outlasts the default lease

Ids: none (found later). State: open.

**How it showed.** In the simulator an idle holder lost its lock to a partition of 0.9 s in five runs of five with round trips of 150 ms, and to one of 0.99 s in four of five with 100 ms. With 50 ms it lost none. Real clients behind a proxy did much the same, and with TLS some lost their locks to a break of 0.9 s at 80 ms. At 200 ms, a connection that died without a word often cost the locks though a new one worked at once, and with TLS it always did. Rule 17 makes no exception for distance.

**Cause.** The lease of 1.5 s counts from the last request that was answered, which can have left 0.2 s and a round trip before the break. After the break come up to 80 ms until the next dial, and three round trips until the welcome, or four with TLS. A silent connection is also given 0.6 s, and up to 0.3 s more for its distance, before the first dial.

**Fix.** Not reached. The lease would have to grow with the round trip, which delays the reaping of a dead client, and with that rule 12. A far client can ask for a longer lease itself.

**Cost.** None.

**Test.** `TestABreakOnALongRouteLosesNothing` in `lab/sim/world/route_test.go`.
