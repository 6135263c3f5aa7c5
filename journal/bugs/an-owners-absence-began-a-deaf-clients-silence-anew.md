# An owner's short absence began a deaf client's silence anew

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 502006271 at 3eb076d7. No release had it.

**How it showed.** A client could send but not hear, its owner missed its renewals for 0.5 s, and a cycle through that client stood for over 2 s.

**Cause.** After a gap in its own contact, an owner gives each client a second beside that gap. It counted from the client's last request, though that had said for how long no reply had come.

**Fix.** It counts from when the client was last in touch, as the silence itself does.

**Cost.** None.

**Test.** `TestAnOwnersShortAbsenceDoesNotBeginADeafClientsSilenceAnew` in `lab/sim/world`.
