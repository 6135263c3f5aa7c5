# A stale count got a call refused under a lowered limit

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 1600005903 at de84848f.

**How it showed.** An operator lowered a sharded table's exact limit while a call waited. It got `ErrLimit`, though its keys fitted. In the test it is its transaction's only call, for 2 keys under a limit of 5.

**Cause.** A call is counted together with its transaction's open calls, and its parts then carry that total. The client took an owner's refusal of a counted call as final.
But the total can include calls that have failed since, which matters once the limit has fallen.

**Fix.** A call whose counted total is above the limit that a refusal names is counted again. That count goes by the new limit, so it is repeated only if the limit falls again.

**Cost.** A round trip before such a refusal. A call that has yet to be refused still takes room from the others, as rule 9.6 allows.

**Test.** `TestACallIsCountedAgainIfTheLimitHasFallenSinceItsCount` in `lab/sim/world`. With the fix, the seed passes at de84848f.
