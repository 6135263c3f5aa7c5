# Cycles among large `LockAll`s stood for seconds

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** A table had a budget of 72,000 and the policy `keep-gaps`. Seven transactions held thousands of keys, and made concurrent `LockAll`s of 112,000 keys in three to five requests. On four shared cores, cycles stood for 3 to 10 s in 5 of 34 groups. At an eighth of that size none of 55 did. When it was run again, one stood for 20 s.

**Cause.** The first guess, that parts were being swapped, was wrong for the longest stalls. A trace of the owner showed plain cycles in which nothing moved, and a profile showed it busy with sweeps.

To read a call's edges, the owner looked up each of its keys. That cost probes at least 10 µs of their allowance for a key, so one search through a call of 100,000 keys took over a second. A sweep has 0.4 s to read all waiting calls, and two dozen such calls took longer, each time. The policy has no part in this.

**Fix.** A search for more keys than the table has claims asks each claim whether it has any of them (`scan` in `locktable/search.go`). It falls back to the lookups if that costs as much as they would.

That alone made things worse: three of eight groups stood until their calls timed out, after 40 s. A client that has been granted one part does not give it back while the keys of the others are on their way. Meanwhile probes found the cycle through that part hundreds of times a second. Each time a large call was made to pass, which goes through all its keys, and the chunks queued behind that. The slow searches had been holding those probes back. So a large pass is now paid for by the size of its call, [from an allowance of its own](passes-of-large-calls-held-up-other-cycles.md) (`paysForPass` in `owner/probe.go`).

The measure is the longest time for which no call of a group returned, on three shared cores. It was over 2.5 s in 5 of 12 groups before, and in 2 of 47 afterwards.

**What is left.** A cycle still stands while keys travel, at [a round trip for each 16 KiB](a-big-call-takes-a-round-trip-for-each-chunk.md). With a trace on, and other work on those cores, 7 of 71 groups stalled for 2.5 to 4.4 s, three of them at under half the size. Each had a starved owner, whose steps took up to 0.2 s, and parts that were being given back and sent again. One of the 47 groups stood until its calls timed out, after 7 s, with a cycle through parts. It did not come again with the trace on, so its cause is not known.
Those counts are from before large passes had their own allowance, which very probably gave up much of the gain. On two cores, one knot has since stood for 2.9 to 5.5 s in 6 of 15 runs, and in none of 15 just before. The allowance stays, since without it small cycles under the default budget stood for as long, and before either fix 12 of 29 groups stalled. To charge the probes too, but never into their overdraft, has not been tried.
A table with more claims than a call has keys is still searched key by key.

**Cost.** A large pass can be left to a sweep or to the next round. The key that a deadlock's report names for a call of over 64 keys need no longer be the lowest on which the two meet.

**Test.** `TestTheEdgesOfACallForManyKeysAreReadInAFewSlices` and `TestACallForManyKeysHasEdgesToJustThoseWhoHoldOne` in `internal/core/locktable/search_test.go`, and `TestALargeCallIsNotMadeToPassForEveryProbe` in `lab/sim/world/starve_test.go`. `TestACycleEndsInTimeThoughItsClosingCallHasManyKeys` there shows what is left.

**In the third core.** A call's keys go out together, and `TestACycleEndsInTimeThoughItsClosingCallHasManyKeys` passes. Keys [beyond a link's credit](a-big-call-takes-a-round-trip-for-each-chunk.md) still take further round trips. The knots on real processes have not been run again, and the stall of 7 s never got a cause, so this stays open. It has no marked test.

**Measured again.** [The scene](../figures/knots.go.txt) was rebuilt from this description, on real processes and four quiet cores. In 65 groups no call timed out, and the longest time in which none returned was 0.31 s. The probes and sweeps that caused the stalls are gone. It was not run on starved cores.
