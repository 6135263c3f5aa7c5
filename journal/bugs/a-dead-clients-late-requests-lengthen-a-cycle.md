# A dead client's last requests arrive late, and lengthen a cycle through it

Ids: none (found later). State: open under a longer lease, and fixed under the default.

**Found by** the simulator, at seed 810092 of `69b58cf8`. That was first taken for a fault of its oracle.

**How it showed.** A client with the default lease lost power while its connection was stalled. Its last renewals arrived a second later, and a cycle that had closed at its death stood for 2.5 s. Rule 12 adds stalls to its bound, but P38 promises 2 s for a dead member, and P37 excepts only stalls that add up.

**Cause.** An owner counted a lease, and a client's silence, from when a request arrives (`renew` in `owner/client.go`). The cycle ended only when that lease did.

**Fix.** A request that a stall has held up for over 0.3 s earns that much less lease (`noteArrival` in `owner/client.go`). A live client loses no time by that: it counts its own lease from when it sent the request, plus at most those 0.3 s, and gives up its locks when that ends. Three things keep this from doing harm.

- The reply promises only what the request has earned. So safety does not rest on the estimate of the delay.
- The delay is not added to the time for which the client has heard nothing. The larger of the two is taken off, or [a slow route would count twice](a-slow-route-was-taken-off-the-lease.md).
- It applies only after a time in which nothing arrived, and for no longer than that time. A route that has grown slow, or a client whose clock has stood still, would otherwise seem late for minutes.

A route that is slow all the time still adds its one-way delay, as it does to every message.

Under a longer lease the cycle ends when the client turns silent. To count that too from when the request was sent was tried. It ended these cycles in time, but in 4 of 4,000 seeds of two families the simulator then found a false, a second or a stronger victim (7044001140, 6044000727, 7044001678 and 6044001559). In each an owner had paused for 0.8 s beside a client whose route was slow. So it was taken out.

No fix keeps the rules as they stand. Let the dead client's transaction be the weaker, and its last request be heard a second after the cycle closed. Until 2.5 s it is not silent, so rule 14 allows no other victim. It cannot be told, and its owner cannot tell it from a paused client, whose locks rules 15 and 17 keep for the long lease. So nothing may end the wait within 2 s.

**Cost.** Sixteen bytes for each client at an owner. The first replies after a stall promise less, so a transaction can stay in doubt for one more round trip.

**Test.** `TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate` and `TestNoStallOfADeadClientsRequestsLengthensACycle` in `lab/sim/world/longlease_test.go`. `TestNorDoesOneIfThatClientHasALongerLease` shows what is open. The simulator's excuse, `stallOfTheDead`, is now only for longer leases.
