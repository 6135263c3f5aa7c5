# A repeated `Prepare` made a second home, and confirmed locks were freed

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside.

**How it showed.** The home's answer to `Prepare` was lost in a break, during which another client attached the transaction and ended it. `Prepare` then returned nil all the same, 6 times of 6.
With a second, slow `Attach` under way, that one freed the locks that `Prepare` had just confirmed, 3 times of 3. No node failed.

**Cause.** If the transaction had no locks in its home, the request for the name also made the branch there. Its repeat made another, which passed for the first. So asking the home last showed no `Attach`.

**Fix.** Such a transaction first asks the home for a plain, mirrored branch, with the step `BEGIN`. No `Attach` can find that one, so it may be made any number of times.
The request for the name makes nothing, and aborts the transaction if the branch is gone. The only other request that makes a prepared branch is for a new shard. Its repeat is harmless, since no lock is asked for there until all the other branches list it.
[The journal](../states-of-a-prepared-transaction.md) has the other options.

**Cost.** `Prepare` takes one more round trip to the home and its standby, unless it has locks there. It is aborted if its lease ends between those two requests, even if it has no locks at all. Of two that ask for one name within that round trip, the one that is refused keeps an empty mirrored branch until it ends.

**Test.** `TestAPrepareFailsIfAnAttachHasEndedItsHomeDuringABreak` in `lab/sim/world`. Beside it, `TestAPrepareWithNoKeyInItsHomeOutlastsAFaultAtAnyMoment` shows that a break, a move or a failover alone still aborts nothing.
