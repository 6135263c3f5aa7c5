# A young wait was lost with its owner and the first searcher

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** A cycle stood for a paused client's long lease, after an owner and then one coordinator had failed.

**Cause.** A wait for a mirrored holder goes to all searchers at once. One whose key only passed to such a holder later did not, until it was 200 ms old.

**Fix.** It then goes to all too, unless over 64 calls wait for that key.

**Test.** `TestAYoungWaitGoesToAllSearchersWhenItsKeyPassesToAMirroredHolder` in `lab/sim/world`.
