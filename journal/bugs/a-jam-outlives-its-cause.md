# After a few slow holders a busy table fell to a hundredth of its rate, and stayed there

Ids: s1. State: fixed.

**Found by** the review of 01b90d7.

**How it showed.** Some ten thousand transactions wait for one table, as they do after an outage of 4 s, and then some holders take over 100 ms. A node that carries 44,000 transactions a second calmly, and was offered 28,000 to 32,000, completed 19 to 2,300 a second some 20 s after a full stop, in three runs of three. The documents promise that a jam clears by itself.

**Cause.** While a backlog is served, holders keep their locks longer, so the few hottest keys fall behind, and thousands of newcomers queue for them. Three things then fed one another.

1. The owner's work grew with those queues. Each waiter had all its keys in the table's indexes, where every call searches, and half of the owner's time went to that. Each holder that turned long had its whole queue looked at, and again when it went. That made the owner late, and so turned more holders long.
2. A call that had been stopped by a lukewarm key kept it reserved while it waited seconds for the hottest. So the lukewarm key's queue waited for the hot one's, and so on, until a third of all newcomers stood in one convoy.
3. Every call in a queue counted each slow holder against its patience, and after three reserved all its keys, which made the convoy wider still.

**Fix.** Only the first 32 or so calls of a key's queue wait in the usual way. Later newcomers stand in its *tail*, in order, with nothing in any index and nothing reserved, and are not looked at until they are the first (`internal/core/locktable/tail.go`). No gate closes for that, so a free key waits for nobody. And a slow holder no longer counts against a call that an earlier call keeps waiting anyway.

With the tail only for calls that had reserved nothing yet, the second cause remained, and the table did not recover. Without the last rule, one run in four lost 6 s after a client's pause. An earlier trial kept newcomers outside while 2,048 calls waited inside, which made a free key wait 10 s behind another key's queue.

The calls of holders, the parts of calls that span shards, and calls for a range, for over 64 keys or in mode `KeyShare` never stand in a tail. Nothing bounds the number that wait at a gate, but the owner's work does not grow with it.

**Measured.** The daytime workload ran through `Run` in an open loop, with all nodes on one core and two client processes on seven. The rates were three quarters of what had been carried calmly: 45,000 a second on one table, and 26,000 on eight tables and four nodes. A full stop lasted about 5 s, and half of the clients paused for 4 s. These are the seconds from the fault's beginning until 93% of that rate completed within 250 ms again. A dash is a run that had not got there after 35 s.

| fault | one table | eight tables |
| --- | --- | --- |
| a full stop | 13, 11, 17, 19, 16 | 15, 13, -, 22, 12 |
| a client's pause | 12, 15, 21, 10, 13 | 12, -, -, 26, 26 |
| a kill of the busiest of four owners | 3, 2, 8, -, 2 | 2, 3, 2, 2, 3 |

The machine was shared, and a fixed loop on the nodes' core took 7 to 37% longer than in earlier, quieter runs (it was not timed while the calm rates were found). The four runs with a dash did not collapse: they went on serving about as much as was offered, with a full core, and so kept their backlog. We ran those three cases again, with the rate scaled by that loop's speed just before each run. They were back after 14, 19, 14, 10 and 10 s (the stop), 15, 17, 19, 12 and 23 s (the pause), and 13, 2, 2, 2 and 2 s (the kill). An earlier series, before the last rule, had 23 runs of 24 within 30 s, and one at 32 s. This has not been measured on a quiet machine. `deep`, `skewed --private`, `deep --sharded`, a stall and a small rough night gave what they had before, in one run each.

At first a call in a tail was charged only for what it used there, and was admitted again at the front, up to 98% of the lock memory. One range over a long tail then took the node to that mark, past the room that is kept for short transactions and past the ration of the tail's client. Over a thousand of its calls failed with `ErrLimit`, and so did everybody's short transactions for as long as the range stayed. Now it pays beforehand (`TestATailThatComesForwardLeavesRoomForShortTransactions`).

Parts and `KeyShare` calls did at first join a tail on arrival, because they were judged by a copy of the request that had not been made yet. A foreign-key check then waited for a whole queue of updates that it does not conflict with (`TestAKeyShareCallDoesNotWaitForALongQueueOfUpdates`), and a part was never told that it was stuck (`TestAPartAtTheBackOfALongQueueHearsThatItIsStuck`). And an upgrade could lead a tail, so that its transaction never heard who waited for it and did not yield (`TestAnUpgradeDoesNotHideThoseWhoWaitForItsTransaction`). Now a leader holds nothing.

**Cost.** At first [nobody yielded for a call in a tail](nobody-yields-for-a-call-in-a-tail.md). One that wants two keys with long queues can wait for one queue after the other. With `skewed --callers 10000` the longest call took 9.5 s in place of 6.8 s, and in one run of three 82 transactions failed in place of 8, probably by their lock timeout of 10 s. That workload completed 15,000 to 23,000 a second, and 17,000 to 22,000 before. It is charged for the claims that it will have at the front, as a call outside a gate is. Rule 4 of the contract has the tail, and the new count of long holders. No format or protocol has changed.

**Test.** `TestAJamClearsOnceCommitsAreQuickAgain` in `internal/node/jam_test.go`, on real processes. `TestSlowHoldersCostNoMoreWorkForALongerQueue` counts the work, for one table and for eight. It is in `internal/core/locktable/tail_test.go` with the tests of the other two causes, and `TestTailsAgreeWithTheModel` is in `property_test.go` beside it.
