# A waiting replacement that changes its gaps holds up a cycle

Ids: none (found later). State: open.

**How it showed.** In a table with the policy `keep-gaps`, over a route of 0.5 s, a cycle of two stood for 3.7 s. One member waited for a replacement, and the other was in its way all the time. That breaks rule 12. The simulator showed it at seed 7040016362 of commit b613d6ff.

**Found by** the simulator.

**Cause.** Such a replacement prefers to leave open the gaps that others hold, so it changes as they come and go. If the new one does not include the old, [the stamp of each edge to it](../../internal/core/locktable/stamp.go) changes, and every confirmation that is under way fails. Each change costs a search, which shows only where a search takes long.

**Fix.** None yet. To remember what the two replacements have in common was considered, and is not safe as it stands. An edge can lapse because the need shrinks, which counts as no lapse of the holder. If that then takes a key in the common part, the stamp is the same, and a victim could be chosen for a cycle that never stood. A fix must count that case, or keep a waiting replacement's gaps as they were first chosen.

**Cost.** None.

**Test.** `TestACycleEndsInTimeThoughAReplacementKeepsChangingItsGaps` in `lab/sim/world/replacement_test.go`.
