# Cycles among large `LockAll`s stood for seconds

Ids: none (found later). State: open.

**Found by** a tester of the running system.

**How it shows.** A table had a budget of 72,000 and the policy `keep-gaps`. Seven transactions held thousands of keys, and made concurrent `LockAll`s of 112,000 keys in three to five requests. On four shared cores, cycles stood for 3 to 10 s in 5 of 34 groups. At an eighth of that size none of 55 did.

**Cause.** Not established. Such parts are given back and asked for again many times, and a part has no edges while its keys travel, at [a round trip for each 16 KiB](a-big-call-takes-a-round-trip-for-each-chunk.md). The simulator showed late cycles of that kind in a build with one key in each request.

**What a fix needs.** No fix has been tried.

**Test.** `TestACycleEndsInTimeThoughItsClosingCallHasManyKeys` in `lab/sim/world/starve_test.go` shows that suspected cause, on a slow route. It does not reproduce the tester's scene.
