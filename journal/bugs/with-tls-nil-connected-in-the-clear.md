# `WithTLS(nil)` connected in the clear

Ids: c14. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** A client that was given a nil configuration, as after a forgotten error, joined a cluster that showed no certificate.

**Cause.** The driver takes nil for no TLS, while `crypto/tls` takes it for the default configuration.

**Fix.** `WithTLS` puts an empty configuration in its place.

**Cost.** A program that passed nil to mean no TLS must leave the option out.

**Test.** `TestWithTLSNeverConnectsInTheClear` in `client_test.go`.
