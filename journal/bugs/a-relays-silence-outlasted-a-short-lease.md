# A relay's silence outlasted a short lease

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside: real processes with TLS, round trips of 20 ms, and a build whose owners always ask for relays. No release had it.

**How it showed.** Three pauses and cuts of relays aborted 26 transactions, all of the client with a lease of 0.5 s. The relays owned nothing, so that broke rule 18.3. With no delay and no TLS, the same client just got through.

**Cause.** A client takes 0.3 s to find a relay silent, and then several round trips to reach the owner. Every client followed an invitation, whatever its lease and its distance.

**Fix.** A client stays on its own link if its lease is shorter than a second and four round trips. An owner whose clients are all like that gets no relief.

**Test.** `TestAClientWithAShortLeaseIgnoresRelays` in `internal/node/relays/trunks_test.go`.
