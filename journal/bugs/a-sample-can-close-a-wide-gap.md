# Above 32,768 keys, keep-gaps can close a wide gap

Ids: none (found later). State: open.

**Found by** a model-run check from outside.

**How it showed.** Under a budget of 50,000, a gap of a billion rows was closed in 6 of 20 jobs, while 510 gaps of one row stayed open.

**Cause.** It is new with [the fix for a stall](keep-gaps-stopped-its-shard.md), which chooses the gaps from a sample. If that skips a lone key, its two gaps look like one, and only one stays open.

**Attempts.** None yet. The fix was kept, since the stall aborted bystanders. One could add the ends of the parts to the sample, and choose again.

**Test.** None yet.
