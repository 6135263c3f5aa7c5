# The idle limit never ended a holder that others had yielded to

Ids: u3. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Under a limit of 2 s, a transaction that had yielded to a forgotten holder was still waiting after 20 s.

**Cause.** The limit is driven by blocking notices, and those went only to the blockers of waiting calls. A transaction that has yielded has no call, only a watch.

**Fix.** Under an idle limit, an owner keeps a list of the records that are watched, and each round notifies those for which someone still waits. When a shard is frozen its watches count for nobody until they are sent again, since a client cannot say meanwhile that its retries have given up.

**Cost.** One more notice in each round for each watched holder, only under an idle limit. A watch is a client's word, so a client can have an idle transaction ended, as it could by waiting for one of its keys.

**Test.** `TestTheIdleLimitEndsAHolderThatOthersHaveYieldedTo` in `lab/sim/world/idle_test.go`, and `TestAWatchFromTheLastEpochMakesNoIdleHolderABlocker` in `internal/core/owner/move_test.go`.
