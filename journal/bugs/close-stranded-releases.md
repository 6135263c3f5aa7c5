# `Close` left some calls of `Release` waiting for ever

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** With 300 concurrent releases of one transaction and a paused owner, 44 never returned after `Client.Close`.

**Cause.** Beyond 256, failed calls are handed back in later slices. `Hangup` failed them just after the driver had stopped running slices.

**Fix.** `Hangup` finishes all work that is put off, as `Close` did.

**Cost.** None.

**Test.** `TestHangupHandsBackEveryCall` in `internal/core/holder`.
