# A dead client's last requests arrive late, and lengthen a cycle through it

Ids: none (found later). State: open.

**Found by** the simulator, at seed 810092 of `69b58cf8`. That was first taken for a fault of its oracle.

**How it showed.** A client with the default lease lost power while its connection was stalled. Its last renewals arrived a second later, and a cycle that had closed at its death stood for 2.5 s. Rule 12 adds stalls to its bound, but P38 promises 2 s for a dead member, and P37 excepts only stalls that add up.

**Cause.** An owner counts a lease, and a client's silence, from when a request arrives (`renew` in `owner/client.go`). The cycle ends only when that lease does.

**Fix.** None was tried. The owner can tell roughly how late a request is, and could count from when it was sent. But it cannot tell this from a route that has just grown slow, where [taking the delay off the lease](a-slow-route-was-taken-off-the-lease.md) aborted live clients. To count only the silence from then would make [a stronger member the victim](a-stronger-member-is-the-victim-in-a-silent-ones-place.md).

**Cost.** None.

**Test.** `TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate` in `lab/sim/world/longlease_test.go`. The excuse is `stallOfTheDead` in the simulator.
