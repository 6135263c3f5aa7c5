# A client that was behind yielded to a shard that had answered

Ids: k7, c5. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** After a pause of the client of 0.25 s, or while it was that far behind with reading, a call for a free key failed with `ErrYield` and said that a healthy shard did not answer. Its grant lay unread in the socket.

**Cause.** A call counted as unanswered 100 ms after it had left, whatever the client itself had been doing.

**Fix.** That time counts from the end of the client's last pause, and from the link's latest progress while earlier requests are still being answered.

The simulator, which knows who was late, no longer takes a client's pause as a reason to yield to a shard. Its random runs seldom reach this schedule: 8,000 seeds did not find the bug when it was put back, so the two tests below are what guards it. The checker of recorded histories (`wasStuck`) still allows a yield to a shard after any wait of 100 ms. A real owner can be silent for that long with no recorded fault, the yield is then right by rule 22, and a history does not show whether the owner or the client was late.

**Cost.** A transaction yields later to an owner that is slow but works through its queue. A client whose ticks are all over 60 ms apart yields only to shards that it has found to be away.

**Test.** `TestNobodyYieldsToAShardThatHasAnswered` and `TestAClientThatIsBehindDoesNotYieldToALiveShard` in `lab/sim/world/pause_test.go`.
