# Releases in the background kept a TypeScript process alive for their whole lease

Ids: none (found later). State: fixed.

**Found by** a model-run check of the running system.

**How it showed.** Four transactions with a lease of 20 s were released 370 ms apart, while their node was silent or a balancer led only to others. Each `release` rejected after 3 s, but the process ran for another 17 s. With one transaction it ran for 2 s, and `close` ended it at once.

**Cause.** An attempt keeps the process alive while it is out, and only the 50 ms before the next do not. The attempts of several releases always overlapped.

**Fix.** Once `release` has rejected, its attempts go out in rounds that the whole process shares, with a pause after each. The process now exits within 3 s.

**Cost.** Such an attempt waits for the round before it, so one silent node can delay by about 1.5 s a release in the background at another.

**Test.** `TestTypeScriptReleasesInTheBackgroundLetTheProcessExit` in `internal/node/gateway/typescript_test.go`.
