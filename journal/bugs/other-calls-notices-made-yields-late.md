# The notices for one client's calls made the yields of all others late

Ids: d20. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** After a client with 20,000 waiting calls had connected again, a transaction of another client, in another table, took 9.8 s to yield.

**Cause.** An owner had one paced line for all the calls that were to be told again what they wait for. The news that a call was stuck stood behind thousands of notices that said nothing new.

**Fix.** Each client has two lines, one for news and one for calls that were merely asked again, and all the lines take turns.

**Cost.** None. The pace is the same, so if thousands of one client's own calls become stuck at once, the last of them still hears of it late, by half a millisecond for each.

**Test.** `TestOtherCallsNoticesDelayNoYield` in `lab/sim/world/yield_test.go`.
