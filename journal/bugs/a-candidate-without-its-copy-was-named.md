# A candidate that had dropped its copy was named as the standby

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 410032786 at c2e9708a.

**How it showed.** The standby ignored its stream for good, so every `Attach` there failed. Before silent standbys were kept, it would have been dropped after 0.3 s.

**Cause.** The owner missed a record that had cleared the candidate. It then asked for a fresh answer, but took one that had been under way since before.

**Fix.** A stream has caught up only once a batch is answered that was sent after it was last full.

**Cost.** None.

**Test.** `TestACandidateThatHasDroppedItsCopyIsNotNamedOnItsEarlierAnswers` in `internal/core/owner`.
