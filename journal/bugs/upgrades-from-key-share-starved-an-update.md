# Upgrades from KeyShare starved an update that waited ahead of a delete

Ids: none (found later). State: fixed.

**Found by** the simulator, in seeds 610142133, 610210616 and 610225392 at de84848f.

**How it showed.** The oldest call at a key was passed once too often, against rule 4.3. There was no bound, so it also broke rule 4.1: in the test all 255 readers passed it.

**Cause.** A call passes one that waits for its own transaction anyway. If that one was a writer, the search skipped the rest of the key's queue, since all of it would wait for that transaction in the end.
But `KeyShare` stops only `Exclusive`. So a holder of `KeyShare` that asked for more also skipped an overdue `NoKeyUpdate` or `Increment` call further in front, which did not wait for it.

**Fix.** The queue is skipped only if the transaction stops `NoKeyUpdate` at that key, and so every writer.

**Cost.** An upgrade from `KeyShare` looks at each reservation that could bind it at its key, and can now wait behind an overdue call. Its speed was not measured.

**Test.** `TestReadersThatUpgradeFromKeyShareDoNotStarveAnUpdateAheadOfADelete` in `lab/sim/world`. With the fix, the three seeds pass at de84848f.
