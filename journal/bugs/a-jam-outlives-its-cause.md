# After a few slow holders a busy table falls to a hundredth of its rate, and stays there

Ids: s1. State: open.

**How it showed.** Some ten thousand transactions wait for one table, as they do after an outage of 4 s, and then some holders take over 100 ms. A node that carries 44,000 transactions a second calmly, and was offered 28,000 to 32,000, completed 19 to 2,300 a second some 20 s after a full stop, in three runs of three. At 20,000 it recovered. The documents promise that a jam clears by itself.

**Cause.** Several things feed one another. Nothing bounds the newcomers that wait inside a table, since a queue for a hot key is no jam. A stall turns hundreds of holders long together, so thousands of calls use up `maxLongHolders`, reserve all their keys and form one deep convoy. Each holder that turns long or goes sends a wave of looks down that convoy, and a hand-over waits behind some 2,000 of them. The simulator does not show it, because a look costs nothing there.

**Fix.** It was not reached. A trial kept newcomers outside while 2,048 calls waited inside. That cured one table and not eight, and it made a free key wait 10 s behind another key's queue, so it was not taken. What waits inside a table and at its gate must be bounded, and so must the work of marking it stuck. Other ideas are to send a hot key's queue to the hotspot's gate, and to count at most one long holder for a call in each 100 ms, and none that it has only inherited.

**Cost.** None yet.

**Test.** `TestAJamClearsOnceCommitsAreQuickAgain` in `internal/node/jam_test.go`. It depends on timing, and needs three idle cores.
