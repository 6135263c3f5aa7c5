# A shard's timers stopped if its first notice came from a queue that turned long

State: fixed. It came with [long queues](../long-queues.md), and was in no release.

**How it showed.** In one simulated run of about 100,000, calls went on waiting for a key that was free.

**Cause.** `Shard.Due` takes the earliest of several times, and 0 means that nothing is due. The time of the next notice is 0 until one has been sent. That never showed while notices were made only inside `Work`, which sends them at once.

**Fix.** That time counts as at least 1.

**Test.** `TestTheFirstNoticeOfAShardIsDueAtOnce` in `internal/core/locktable`.
