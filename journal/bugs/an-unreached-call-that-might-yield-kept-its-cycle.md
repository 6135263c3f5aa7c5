# An unreached call that might yield kept its cycle

Ids: none (found later). State: fixed.

**Found by** the simulator, in seed 910164609 at c0e6f9a6.

**How it showed.** A client was cut off from one owner, and a cycle through its call there stood until its lease ended. Its transaction was allowed to yield, as under `Run`.

**Cause.** Rule 12.7 left such a transaction to yield. But an owner asks for that only on behalf of a call that waits there. It does not for a shadow, or for a call that cannot reach it.

**Fix.** Rule 12.7 holds for every transaction. One that is asked to yield still does so, about a second sooner.

**Cost.** Such a call can now fail with `ErrUnavailable` where it would have waited. `Run` retries that as it does a yield. A second model checked this change of the rule.

**Test.** `TestACycleOfCallsThatAreCutOffCrosswiseEndsThoughBothMayYield` in `lab/sim/world`.
