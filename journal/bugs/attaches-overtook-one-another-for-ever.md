# Attaches that were repeated overtook one another for ever

Ids: none (found later). State: fixed. b8a2a260 had it.

**Found by** `rowlock-lab chaos --kinds kill-holders`, in which two recoveries had not ended after 150 s.

**How it showed.** Two clients each repeated `Attach` after `ErrAborted`, within 0.8 s. Every one of those calls failed with "a later Attach has taken it over".

**Cause.** An owner made each new client wait out the trust of the one before, also if that one was itself still waiting, and so had no trust.

**Fix.** The owner notes whether its last answer held the client back. Such a client adds nothing to the wait. A copy learns that from the same change that it already gets.

**Cost.** None.

**Test.** `TestAttachesThatOvertakeOneAnotherEnd` in `lab/sim/world/preparedraces_test.go`, and the planted bug `overtaken-attach-cuts-the-trust`.
