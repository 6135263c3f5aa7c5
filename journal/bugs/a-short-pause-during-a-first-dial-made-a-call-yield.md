# A call yielded to a shard that was well, after its own client had paused during the first dial

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In one simulated run a client paused for 122 ms while it was first connecting to an owner. When it woke, a call for that shard failed with `ErrYield`, as if the shard were away (rule 22).

**Cause.** A first connection is allowed 100 ms. The client left its own pauses out of that time only if they were longer than the time between renewals.

**Fix.** While a first connection is being made, any pause of over three ticks is left out.

**Cost.** A client that is starved of CPU takes longer to yield to a shard whose first connection hangs.

**Test.** `TestNobodyYieldsToAShardForAPauseDuringItsFirstDial` in `lab/sim/world/yield_test.go`.
