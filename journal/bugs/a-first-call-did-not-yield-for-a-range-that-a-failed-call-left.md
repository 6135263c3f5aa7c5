# A first call did not yield, though others waited for a range that a failed call had left

Ids: none (found later). State: fixed.

**Found by** those who mended or checked the other bugs. Which of them was not recorded.

**How it showed.** In one simulated run, a transaction's first call waited for an idle holder. A second call coarsened in another shard and failed within 2 ms, which leaves the range. Others waited for that range, and the first call never failed with `ErrYield` (rule 22).

**Cause.** An owner tells a first call nothing of what it waits for until the client sends a `FORK`. The client sent one only if two calls were out at a tick, or the transaction had gained weight. Neither was so here.

**Fix.** It also sends one after a call that may have coarsened has failed beside others. At first the call still did not yield if that `FORK` was lost in a break. When it was sent again it said that its transaction held nothing, so it was never told that its obstacle had turned long. It no longer says so.

**Cost.** One message for each shard where such a transaction waits. Its waiting call then goes first, as a holder's does.

**Test.** `TestAFirstCallYieldsForARangeThatAFailedCallHasLeft` and `TestAFirstCallYieldsForSuchARangeAfterABreak` in `lab/sim/world/yield_test.go`.
