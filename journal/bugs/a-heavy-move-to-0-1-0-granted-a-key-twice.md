# A heavy move to a node of 0.1.0 granted a key twice

Ids: none (found later). State: the double grant was fixed. The aborts that this cost were ended by a changed rule, not fixed.

**Found by** a model-run check of the running system.

**How it showed.** A shard of over 2 MiB moved to a node of 0.1.0, whose answer to the snapshot took longer than a holder's lease. A rival was granted that healthy holder's key while its `Err` was nil and its `HeldUntil` was 0.8 s ahead. That broke P1.

**Cause.** The sender of [a heavy shard](../heavy-moves.md) renews its clients' trust until the receiver has answered. Release 0.1.0 counts their leases from when it has the snapshot, and reaps a shard that it has yet to open. That design had assumed that no release was older than itself.

**Fix.** A receiver says in its answer to the offer that it counts from the opening, and the sender vouches only then. Otherwise the shard is frozen like a light one, and the move is given up after half a second. A node that is stopping still allows it the longer time.

**Cost.** The answer has a new field. A heavy shard that needs longer is not drained to a node of 0.1.0 until it is lighter. If its node is stopped, and the move takes about a lease, its holders are aborted, as they are between nodes of 0.1.0.

**Test.** `TestAHeavyMoveToTheLastReleaseGrantsNoKeyTwice` in `lab/chaos/upgrade_test.go` at ae9974d2.

**What stayed open.** A second model-run check showed those aborts with no fault, for ten million exact keys, while a newer node was free. To prefer that node has not been tried. That model-run check's trial renewed the leases until the snapshot was ready, and kept the holder in four runs of four. It came too late to be checked, and was not kept. `TestAStopAbortsNobodyThoughItsHeavyShardGoesToTheLastRelease` showed the aborts.

**Changed rule.** [A release no longer runs beside an earlier one](../protocol-versions.md#one-version-at-a-time), so no shard moves to a node of 0.1.0. The field in the answer is gone, with both tests, and the sender of a heavy shard always vouches.
