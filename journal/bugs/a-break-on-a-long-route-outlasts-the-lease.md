# Over a long route, a break of under a second outlasts the default lease

Ids: none (found later). State: open.

**Found by** a model-run check of the running system.

**How it showed.** In the simulator an idle holder lost its lock to a partition of 0.9 s in five runs of five with round trips of 150 ms, and to one of 0.99 s in four of five with 100 ms. With 50 ms it lost none. Real clients behind a proxy did much the same, and with TLS some lost their locks to a break of 0.9 s at 80 ms. At 200 ms, a connection that died without a word often cost the locks though a new one worked at once, and with TLS it always did. A model-run check later measured lower thresholds with TLS: a dead connection cost 56 of 56 clients their locks at 180 ms, and none at 120 ms. A break of 0.99 s often did at 70 ms, once in 224 runs at 50 ms, and one of 0.95 s never up to 60 ms. Rule 17 makes no exception for distance.

**Cause.** The lease of 1.5 s counts from the last request that was answered, which can have left 0.2 s and a round trip before the break. After the break come up to 80 ms until the next dial, and three round trips until the welcome, or four with TLS. A silent connection is also given 0.6 s, and up to 0.3 s more for its distance, before the first dial.

**Fix.** Tried, and not found. The table has how many of ten idle holders lost their lock to a partition of 0.99 s in the simulator, by round trip.

| what was tried | 80 ms | 100 ms | 130 ms | 160 ms | 200 ms | 300 ms | 500 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 0 | 6 | 8 | 9 | 8 | 10 | 10 |
| a renewal and a dial at every tick | 0 | 2 | 7 | 10 | 10 | 10 | 10 |
| a lease of 1.9 s | 0 | 0 | 0 | 0 | 3 | 7 | 9 |
| a lease of 1.35 s and four round trips | 0 | 0 | 0 | 0 | 0 | 2 | 1 |

Nine times the renewals gain almost nothing, since the round trips are what takes the time. A lease of 1.9 s would leave a dead client's cycle no time to spare, and still not reach 200 ms. Only a lease that grows with the round trip helps, and from about 160 ms on that is longer than a cycle may stand. A client that took it unasked would give up rule 12 in the case below, and rule 12 is one of the four promises. So that is left to the user, who can ask for it by `WithLease`.

Dialling earlier beside a silent connection was not tried. By the sums above it would move the limit for a connection that dies without a word from about 170 ms to about 250 ms, and do nothing for a break.

**Why no protocol keeps rules 12 and 17 on every route.** Let a far client's round trip be R. A break can leave its connection dead, so after one that begins at B and lasts a second, it hears nothing until B + 1 s + 2R. That allows one round trip for TCP, and one for a question and its answer.

1. Let its transaction wait for a lock. Just after the last word that reached it had left its owner, at B − R/2, a cycle may have closed in which it is the weakest, and a verdict may have been sent.
2. If the client then stays silent, the owner cannot know whether it has read the verdict. To abort another member makes two victims if it has. To wait leaves the cycle standing if it has not. Asking first changes nothing, since the same holds for the last message of any exchange. So to keep rule 12 the owner must take its locks by B − R/2 + 2 s.
3. The client must have ended its transaction by then (rule 15). It cannot tell that case from a break with no cycle, so it must do so in both.

That comes before it can hear again if R is over 0.4 s, and clients are served over routes of twice that. Between 80 ms and 0.4 s the argument does not hold, and it is the present handshake and the margin of rule 12 that leave no room.

**Since then** cycles no longer wait for leases, and [a far client's is stretched to 1.85 s](../a-flood-with-breaks.md). That is a changed rule. A partition of 0.99 s now costs none of eight simulated holders its lock at 130 ms. With 1.90 s that held up to 160 ms, but such a client's cycle could then pass 2 s.

**Cost.** A far client's locks outlast its death by 0.35 s more.

**Test.** `TestABreakOnALongRouteLosesNothing` in `lab/sim/world/route_test.go`.

**Also tried,** [with these figures](../redialling-in-time.md). A `HELLO` that does not wait for the node's greeting passes the marked test. With the lease stretched at any distance too, no simulated holder lost its lock at 220 ms, against nine of ten, but six still did at 260 ms. It was not kept: on real processes a break of 0.95 s beyond a proxy then aborted 7 clients of 40, against none. The stretch alone still fails the test.

**A draft.** [A patch](../figures/outliving-a-lease.patch) keeps the locks that nobody wants for 10 s beyond their lease, and mends this case for those. It lacks its hooks in the owner's `branch.go` and `epoch.go`, weakens rule 17.8, and has not been tried beside [the rule for silent clients](../silent-clients.md).
