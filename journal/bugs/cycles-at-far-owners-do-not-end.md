# Cycles at owners that are far from every coordinator do not end

Ids: none (found later). State: open.

**Found by** a model-run reading of the journal.

**How it showed.** In [the simulator](../the-oracle-of-the-third-core.md), no cycle ends at round trips of about 0.4 s.

**Cause.** Each step of a verdict has 0.2 s, whatever the distance.

**Attempts.** None yet.

**Test.** None yet.
