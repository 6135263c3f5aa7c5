# Releases behind a silent standby took a bystander's room

Ids: none (found later). State: fixed.

**Found by** a model-run test of 2f8b2c89 on real processes.

**How it showed.** An owner with 16 MiB was 90% full, and cut off from its standby. 7,000 durable transactions released, its memory rose to 99%, and another client's calls for a free key got `ErrLimit` up to 838 times in 2 s.

**Cause.** 2f8b2c89 queued every release for the standby until lock memory had no room at all.

**Fix.** A stream that answers wait for takes nothing of lock memory once that is scarce. So its further heads are put off from 92% on. In the same scene, memory stayed at 92%, and no call was refused.

**Cost.** From 92% on, an owner has one batch of heads out at a time, and what it queues for grants is not counted in lock memory. Neither was measured.

**Test.** `TestReleasesBehindASilentStandbyLeaveABystanderItsRoom`, which failed without the fix.
