# Over a slow route every verdict was refused as late

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A client with a lease of a minute had round trips of 1.8 s to an owner, and the weaker member of a cycle. It refused 15 verdicts in a minute, and the cycle stood. At 1.35 s it took a second verdict, and at 1.6 s a fifth.

**Cause.** [The fix for silent clients](a-cycle-stands-for-a-failed-clients-long-lease.md) has a client refuse a verdict that echoes a request 1.5 s old, since it may have been passed over meanwhile. Over such a route every reply is that old, though the owner hears the client all the time.

**Fix.** A client refuses a late verdict only if its link had delivered a reply in under a second within the 1.5 s before that request left (`holder/weight.go`).

**Cost.** Over a route with round trips of more than a second, a client that is also paused while a verdict is under way can become a cycle's second victim.

**Test.** `TestAVerdictIsAcceptedOverARouteThatMakesEveryOneLate` in `lab/sim/world/longlease_test.go`.
