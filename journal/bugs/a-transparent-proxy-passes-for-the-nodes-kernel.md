# A client took a transparent proxy for the node's kernel, and did not replace a dead connection in time

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A proxy showed the node the client's own address and port. Its connection then died without a word, though a new one would have worked at once. The client made none until its lease had ended, so its transaction was aborted, against rule 17. With a lease of a minute, its next call had no answer after 20 s.

**Cause.** [The first fix for the storm of dials](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) brought this. The client believed TCP's acknowledgements if the node saw the connection come from the client's own address and port. Such a proxy meets that test, and acknowledges what it never passes on.

**Fix.** The client no longer tries to tell a proxy from the node, and the welcome has lost the field for that. Acknowledgements now only put a dial off until a request has gone unanswered for a second, when any break that rule 17 covers is over. A second attempt follows 200 ms later, in case the break began after the request arrived, and then about one a second. Over a long route [attempts begin four round trips earlier](one-early-dial-was-lost-in-a-break-beyond-a-proxy.md).

Two other rules were tried, with 200 clients on [a thin path](../dial-storms.md#trials) and an owner paused for a second. One dial after 0.6 s, besides the later ones, aborted the settlement in 3 runs of 3. Counting only the attempts that had been accepted aborted it in 2 of 15, since a full path delays the acceptance too. The rule that was kept aborted it in none of 21.

**Cost.** In that trial the clients make 90 to 230 connections, where they made 0 to 50. A connection that dies beyond any proxy is replaced after 1.0 to 1.3 s. Behind an ordinary proxy that took 0.6 to 0.9 s. With long leases and a pause of 2 or 3 s, each client makes one connection more than it did, and in four runs the owner served again about a second later.

**Test.** `TestASilentBreakBehindATransparentProxyLosesNothing` and `TestAClientWithALongLeaseReplacesADeadConnectionThatSeemsSound` in `dial_linux_test.go`, and `TestAttemptsBesideASoundConnectionAreFewAndOutlastABreak` in `internal/client/driver/dial_test.go`.
