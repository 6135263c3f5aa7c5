# Prepared locks went to rivals after a brief outage of two nodes

Ids: none (found later). State: fixed.

**Found by** model-run faults on real processes at b8a2a260. The contract of that time called it a limit.

**How it showed.** Two of seven nodes lost their network for 1.2 s, and rivals were granted 4 of 64 prepared rows. When three of five coordinators restarted, they got all 64, though every owner kept running.

**Cause.** A node dropped all that it had when its incarnation ended, and a shard with no live standby began empty.

**Fix.** [Marks](../marks.md).

**Tests.** `TestPreparedLocksOutliveTheIncarnationsOfTheirHolders`, `TestAShardWhoseHoldersHaveBothRestartedWaitsForAnOperator`, and the simulator's seeds from 3,000,000,000 on.
