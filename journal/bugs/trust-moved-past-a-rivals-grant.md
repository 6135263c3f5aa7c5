# A caller's trust moved past the instant at which a rival was granted its lock

Ids: a4. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** After any loss of locks, TypeScript's `trustedUntil` ended up later than the rival's grant. Code that checked afterwards whether its write had ended in time was told that it had.

**Cause.** The formula in the guide, which the library followed, added a `trust_ms` of 0 to the time of sending. So even an answer that said that the transaction had ended moved the trust on.

**Fix.** A trust of 0 moves nothing, in the guide, in `locks.proto` and in the library.

**Cost.** None.

**Test.** `TestTypeScriptsTrustNeverPassesARivalsGrant` in `internal/node/gateway/typescript_test.go`.
