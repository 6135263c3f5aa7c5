# After a few slow holders a busy table fell to a hundredth of its rate, and stayed there

Ids: s1. State: fixed.

**How it showed.** Some ten thousand transactions wait for one table, as they do after an outage of 4 s, and then some holders take over 100 ms. A node that carries 44,000 transactions a second calmly, and was offered 28,000 to 32,000, completed 19 to 2,300 a second some 20 s after a full stop, in three runs of three. The documents promise that a jam clears by itself.

**Cause.** While a backlog is served, holders keep their locks longer, so the few hottest keys fall behind, and thousands of newcomers queue for them. Three things then fed one another.

1. The owner's work grew with those queues. Each waiter had all its keys in the table's indexes, where every call searches, and half of the owner's time went to that. Each holder that turned long had its whole queue looked at, and again when it went. That made the owner late, and so turned more holders long.
2. A call that had been stopped by a lukewarm key kept it reserved while it waited seconds for the hottest. So the lukewarm key's queue waited for the hot one's, and so on, until a third of all newcomers stood in one convoy.
3. Every call in a queue counted each slow holder against its patience, and after three reserved all its keys, which made the convoy wider still.

**Fix.** Only the first 32 or so calls of a key's queue wait in the usual way. Later newcomers stand in its *tail*, in order, with nothing in any index and nothing reserved, and are not looked at until they are the first (`internal/core/locktable/tail.go`). No gate closes for that, so a free key waits for nobody. And a slow holder no longer counts against a call that an earlier call keeps waiting anyway.

With the tail only for calls that had reserved nothing yet, the second cause remained, and the table did not recover. Without the last rule, one run in four lost 6 s after a client's pause. An earlier trial kept newcomers outside while 2,048 calls waited inside, which made a free key wait 10 s behind another key's queue.

The calls of holders, the parts of calls that span shards, and calls for a range, for over 64 keys or in mode `KeyShare` never stand in a tail. Nothing bounds the number that wait at a gate, but the owner's work does not grow with it.

**Cost.** A call in a tail does not make the holders of its other keys yield until it is at the front. One that wants two keys with long queues can wait for one queue after the other. If lock memory is full and a whole tail comes forward at once, some of its calls fail with `ErrLimit`. Rule 4 of the contract has both new rules. No format or protocol has changed.

**Test.** `TestAJamClearsOnceCommitsAreQuickAgain` in `internal/node/jam_test.go`, on real processes. `TestSlowHoldersCostNoMoreWorkForALongerQueue` counts the work, for one table and for eight. It is in `internal/core/locktable/tail_test.go` with the tests of the other two causes, and `TestTailsAgreeWithTheModel` is in `property_test.go` beside it.
