# A node took up a certificate without server auth

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** A renewal from a CA's client profile was reloaded. No new client could then reach the node's shards, and the status said `ready`.

**Cause.** Only client auth and the host were checked.

**Fix.** A folder that serves a host checks server auth too, at the start and at each renewal.

**Cost.** None.

**Test.** `TestACertificateWithoutServerAuthServesNoHost`, which failed without the fix.
