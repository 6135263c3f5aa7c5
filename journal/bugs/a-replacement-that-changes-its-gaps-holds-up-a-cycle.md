# A waiting replacement that changed its gaps held up a cycle

Ids: none (found later). State: fixed.

**How it showed.** In a table with the policy `keep-gaps`, over a route of 0.5 s, a cycle of two stood for 3.7 s. One member waited for a replacement, and the other was in its way all the time. That breaks rule 12. The simulator showed it at seed 7040016362 of commit b613d6ff.

**Found by** the simulator.

**Cause.** Such a replacement prefers to leave open the gaps that others hold, so it changes as they come and go. If the new one does not include the old, the stamp of each edge to it changes, and every confirmation that is under way fails. Each change costs a search, which shows only where a search takes long.

**Fix.** A call [remembers the stamps of two of its edges](a-scan-that-renews-all-its-claims-hides-a-cycle.md). When its replacement changes, it keeps one if that holder is in the way of the new replacement too, and forgets it otherwise.

To remember what the two replacements have in common was considered, and is not safe. An edge can lapse because the need shrinks, which counts as no lapse of the holder. If that then takes a key in the common part, the stamp is the same, and a victim could be chosen for a cycle that never stood.

**Cost.** Up to two searches of a holder's claims whenever such a call's need changes.

**Test.** `TestACycleEndsInTimeThoughAReplacementKeepsChangingItsGaps` in `lab/sim/world/replacement_test.go`.
