# Under the race detector, the test of a flood on links failed because it could not flood

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** On two busy cores with `-race`, "links that ignore their credit" in `TestNoOffenceHarmsABystander` waited a minute for the node to name the offender, and failed, three times of three.

**Cause.** The test was wrong. A node names a caller whose requests have waited for half a second. The offender encoded each request and read each reply by itself, which the race detector slows about tenfold, while the node is built without it. So the node kept up. The offender even starved its own handshakes, which ran out of time.

**Fix.** The offender encodes one burst, writes it over and over without waiting for replies, and discards those undecoded. That is a harder flood than before, and what the test asserts is unchanged.

**Cost.** None.

**Test.** `TestNoOffenceHarmsABystander` in `internal/node/callers/bystanders_test.go`.
