# A dialer's connection that had no local address crashed the client

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** A program whose `WithDialer` returned a connection with a nil `LocalAddr`, as a tunnel's may have, panicked when the node's welcome came. No release had this.

**Cause.** [The fix for the storm of dials](clients-dialled-a-paused-owner-until-their-leases-ran-out.md) compares that address with the one that the node sees.

**Fix.** A connection without one counts as not direct.

**Cost.** None.

**Test.** `TestADialersConnectionNeedsNoLocalAddress` in `dial_linux_test.go`.
