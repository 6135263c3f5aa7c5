# Any client that knew a name could free locks that their holder still trusted

Ids: none (found later). State: fixed.

**Found by** a model-run review of the documents, which called it a limit.

**How it showed.** Under TLS any client could attach another's prepared transaction. One that did not wait as `Attach` does could free its locks at once, while the earlier client's `Err` was still nil.

**Cause.** The owner checked no identity, and only told the later client how long to wait.

**Fix.** A branch keeps the name in the certificate that prepared it, and its standby does too. Only that certificate, or an admin's, reaches it. A node says for which caller of the public API it acts, and a relayed link has its own caller's rights. Until the earlier trust has ended, the owner refuses `LOCK` and `UNDO`, and a `RELEASE` only leaves the branch.

**Cost.** A recovery needs its application's certificate name, or an admin's certificate. An `Attach` that has had to wait takes one more round trip.

**Test.** `TestNoRequestFreesALockThatTheEarlierClientMayTrust` and `TestAClientReachesOnlyWhatItsCertificateHasPrepared` in `internal/core/owner`, `TestWithTLSOnlyThePreparerOrAnAdminAttaches` in `internal/node/gateway`, and `TestARelayedLinkHasItsOwnCallersRightsAndNotItsRelays` in `internal/node/server`.
