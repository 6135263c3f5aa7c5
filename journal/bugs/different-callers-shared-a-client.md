# Different callers of the public API shared a client, and lost their locks together

Ids: a10. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Without TLS, or with more than 16 certificates, one caller's wide calls made another lose its lock within seconds.

**Cause.** The gateway chose a client by the certificate, which without TLS is the same for everybody. It had only 16 clients, and further callers shared the last.

**Fix.** The gateway names a caller as the front end does, so without TLS by its address. It has up to 256 clients, and refuses a further caller rather than let it share one. A client with no open transaction passes to the next caller.

**Cost.** The 257th caller with a transaction open at one node gets `RESOURCE_EXHAUSTED`. Each client has a link to every owner that it has used, and [its caller now pays for those](the-links-of-the-gateways-clients-are-not-charged.md).

**Test.** The flood is "wide calls without TLS from another address" in `TestNoOffenceHarmsABystander`. What fails without the fix is `TestNoTwoCallersShareAClient` in `internal/node/gateway/callers_test.go`.
