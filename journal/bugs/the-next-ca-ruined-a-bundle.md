# `certs ca --next` ruined a bundle that had no last newline

Ids: none (found later). State: fixed.

**Found by** a model-run test of de84848f on real processes.

**How it showed.** It joined two certificates in one line, and reported success. Folders that were issued afterwards could not be used.

**Cause.** The new certificate was appended blindly.

**Fix.** It starts on a line of its own.

**Cost.** None.

**Test.** `TestTheNextCAJoinsABundleThatLacksItsLastNewline`, which failed without the fix.
