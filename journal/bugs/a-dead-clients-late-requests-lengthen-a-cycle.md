# A dead client's last requests arrive late, and lengthen a cycle through it

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** the simulator, at seed 810092 of `69b58cf8`. That was first taken for a fault of its oracle.

**How it showed.** A client with the default lease lost power while its connection was stalled. Its last renewals arrived a second later, and a cycle that had closed at its death stood for 2.5 s. Rule 12 adds stalls to its bound, but P38 promises 2 s for a dead member, and P37 excepts only stalls that add up.

**Cause.** An owner counts a lease, and a client's silence, from when a request arrives (`renew` in `owner/client.go`). The cycle ends only when that lease does.

**Fix.** One was made in commit c978016f, and undone. A request that a stall had held up for over 0.3 s earned that much less lease, and its reply promised that much less. That ended these cycles in time under the default lease.
But a model-run check of the running system showed that it reaped live clients. In the burst that ends a stall, the early requests lose their delay and the later ones the time for which the client has heard nothing, so none earns a whole lease.
After two stalls of 0.9 and 1 s, 5 of 270 clients were aborted where none had been, and after stalls of 1 and 1.2 s, 90 of 160. That is worse than a late cycle. To have the client renew at once when a silence ends was not tried.

Under a longer lease the cycle ends when the client turns silent. To count that too from when the request was sent was tried. It ended these cycles in time, but in 4 of 4,000 seeds of two families the simulator then found a false, a second or a stronger victim (7044001140, 6044000727, 7044001678 and 6044001559). In each an owner had paused for 0.8 s beside a client whose route was slow. So it was taken out.

There, no fix keeps the rules as they stand. Let the dead client's transaction be the weaker, and its last request be heard a second after the cycle closed. Until 2.5 s it is not silent, so rule 14 allows no other victim. It cannot be told, and its owner cannot tell it from a paused client, whose locks rules 15 and 17 keep for the long lease. So nothing may end the wait within 2 s.

**Cost.** None.

**Test.** `TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate`, `TestNoStallOfADeadClientsRequestsLengthensACycle` and `TestNorDoesOneIfThatClientHasALongerLease` in `lab/sim/world/longlease_test.go`. The simulator's excuse is `stallOfTheDead`.

**In the third core.** Rule 15.2: a victim's lock on the cycle goes at a deadline, whether or not its client can be told. So no cycle waits for a lease. `TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate` and `TestNoStallOfADeadClientsRequestsLengthensACycle` pass.
