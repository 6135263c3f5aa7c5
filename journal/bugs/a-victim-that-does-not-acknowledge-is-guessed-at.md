# A victim that neither acknowledges nor answers pings can hear late, or keep its locks for 1.5 s

Ids: none (found later). State: ended by a changed rule, not fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A caller in HTTP/1 that did not set `acknowledges` was a deadlock's victim. Its answers stalled while its requests arrived, and the winner had its key after 0.92 s, before it knew. Its trust had ended by then. Such a caller that does know, and stops its `KeepAlive`s, keeps its locks for up to 1.5 s.

**Cause.** Rule 15 asks for at most 1 s after the caller knows, and for the whole lease if it cannot be told. The node has to guess which it is.

**Fix.** None is possible in the node. Take two runs in which the caller sends the same requests at the same times, each on a connection of its own. In one the abort arrives at once. In the other a proxy or a relay holds it for 1.4 s. The node gets the same bytes in both, TCP's acknowledgements included, since the relay sends those. So it frees the locks at the same instant in both: within 1 s, which is before the second caller knows, or later, which is too late for the first. HTTP/1 has no ping, and a proxy answers that of HTTP/2 itself. The node's guess is right for a caller that keeps to the guide, unless its answers alone stall or it has sent no `KeepAlive`. The remedy is to [acknowledge](../../docs/api.md#what-a-caller-must-do).

The same argument leaves one case for every caller, a Go client too: one that dies or is cut off in the instant between hearing and saying so keeps its locks for its lease.

**Cost.** None.

**Test.** `TestAVictimThatDoesNotAcknowledgeInHTTP1HearsInTimeThoughItsAnswersStall` in `internal/node/gateway/lease_test.go`.

**In the third core.** Rule 15.4: behind the public API a victim can lose its locks untold, but only after its trust has run out. So no node has to guess. The tests that use `stallVictim` in `internal/node/gateway` require that.
