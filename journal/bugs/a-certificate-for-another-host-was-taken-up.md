# A running node took up a certificate for another host

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** One node's certificates were copied over another's. New clients then hung on its shards, while `status` said that all was ready.

**Cause.** The hosts were checked only at the start.

**Fix.** They are checked at each reload too, and the node keeps the certificate that it has.

**Cost.** None.

**Test.** `TestACertificateForAnotherHostIsNotTakenUp` in `internal/net/certs`.
