# Some passes were not counted

Ids: none (found later). State: fixed.

**Found by** the simulator, in seeds 908125968 and 910089685 at c0e6f9a6, and in a third after the first two fixes.

**How it showed.** The oldest call at a key was passed more often than rule 4.3 allows.

**Cause.** There were two.

- A grant was counted only against the oldest waiting range that it met. A second range, at the grant's other keys, was passed for free.
- A grant was counted only if its call goes first. But a call that keeps its turn still passes the whole queue at a key where a writer waits for its own transaction. The seeds had a holder at a busy key, and a replacement.

**Fix.** Every grant is counted, against the oldest call at each of its keys. That replaces [the earlier exception](a-pass-at-a-busy-key-was-not-counted.md).
Among waiting calls of over 64 keys, the oldest stands for all whose keys lie between its first and its last.

**Cost.** One search of the index for each grant in a table with waiters. That was not timed.
`TestAConvoyDoesNotOutliveItsRoot` failed with only the first half of the fix. It allows 12 s for a jam to end. With three seeds, the jam ended in 7 to 10 s before, and in 7 to 8 s on a later draft. So that test can fail by its seed.

**Tests.** The scripts `passes_count_against_each_range`, `phases_count_upgrades` and `replacements_count_passes` in `internal/core/locktable`.
