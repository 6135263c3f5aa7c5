# A doubt lasted once for each owner

Ids: none (found later). State: fixed.

**Found by** the simulator, in about one of 500,000 seeds.

**How it showed.** A mirrored transaction's call had not returned after 30 s. Its client's lease was shorter than its round trips, so no answer could be trusted. Rule 17.8 ends that after 10 s.

**Cause.** The time was counted for the shard that was trusted least. Twelve shards took turns at that, and each had its own 10 s.

**Fix.** The time also adds up across shards, while their owners answer. That of shards which are away still does not.

**Cost.** None.

**Test.** `TestDoubtEndsInTimeThoughManyOwnersAnswerTooLate` in `lab/sim/world`.
