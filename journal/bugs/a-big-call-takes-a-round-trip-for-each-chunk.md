# An uncontended call takes a round trip for each 16 KiB of keys

Ids: none (found later). State: ended by a changed rule.

**Found by** a model-run check of the running system.

**How it showed.** A model-run check of the running system timed calls on an idle cluster over a route of 50 ms. 2,000 integers took 2 round trips, 10,000 took 7 and 100,000 took 65. Rule 2 promises one. It costs only time.

**Cause.** A part's next chunk leaves when the last has been answered with `STAGED`.

**Fix.** None was tried, since it is not a small change. Credit counts requests that are out, so chunks that were sent together would either pass it, and stand in front of the renewals of all the client's leases, or wait for it.
And the client takes each answer to be about the one chunk that it has out. After a refusal or a new connection, the answers to the other chunks would be taken for those of the new attempt, which has the same id.

**Cost.** None yet.

**Test.** `TestAnUncontendedCallOfManyKeysTakesOneRoundTrip` in `lab/sim/world/span_test.go`.

**In the third core.** Credit counts bytes, and a call's frames go out together. 10,000 integers take one round trip, and `TestAnUncontendedCallOfManyKeysTakesOneRoundTrip` passes. Keys beyond a link's credit, which is about 1 MiB at a node that keeps up, still take a round trip for each such amount. Rule 2.7 says so, but the earlier rule promised one round trip for any call. It has no marked test.

To let one call pass its credit would put the renewals and releases of its link behind any number of bytes, which is what credit prevents. TCP's own window would then set a like bound. So no fix is planned.

**The rule gives way,** by [this argument](../weakened-rules-of-the-queues.md#what-gives-way).
