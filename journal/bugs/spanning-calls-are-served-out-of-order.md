# Calls that span shards and contend for several rows are served out of order

Ids: none (found later). State: fixed.

**Found by** the protocol's model.

**How it shows.** In a simulated closed loop, 60 callers each lock a few of the same rows in one call, at a round trip of 1 ms. With a table for each row, a call is passed by up to 130 younger ones that conflict with it. With all rows in one table that is up to 66, under rule 4.6. None starves, and calls that contend for one row are served in turn.

**Cause.** A call waits at one part at a time. A younger one can take a later part meanwhile, and keeps that while it queues for its own next part.

**Fix.** An owner recalls a part when an older call waits for it, and its client then gives it back whenever it has to wait. These figures are of its first version ([the patch](../figures/recall-for-older-calls.patch), with both scenes, on `6120fd19`).

| rows, and rows in a call | most passes | p99, ms | calls a second |
| --- | --- | --- | --- |
| 4, 2 | 61 → 40 | 250 → 219 | 532 → 500 |
| 8, 3 | 85 → 39 | 403 → 304 | 417 → 370 |
| 16, 4 | 130 → 40 | 603 → 312 | 405 → 336 |
| 40, 3 | 86 → 26 | 240 → 112 | 1,609 → 1,564 |

That is as fair as one table, at up to a sixth of the rate. Paced payments over three tables with skewed keys gained nothing: their p99 was within 2% at four loads. With a fee account in the first table it rose from 23.9 to 27.6 ms. So it was at first left out. But order ranks above speed.

To give parts back whenever the holder in the way waits too did less. The 130 passes stayed.

**Test.** `TestACallThatSpansShardsIsPassedAtMost64Times` in `lab/sim/world`.
