# An owner went on believing that an idle holder waits, so nobody yielded to it

Ids: none (found later). State: fixed.

**Found by** the simulator.

**How it showed.** In seed 2070030164, with no fault, a call waited for an idle holder while others waited for its transaction, and it never yielded (rule 22).

**Cause.** The holder had one part of a `LockAll` in a shard, and had told that owner that it stood in a queue elsewhere. The call timed out while another call's request was on its way to the same shard.
The client gave the part back, saw that it held nothing there, and so did not say that the wait was over: an owner forgets the progress of one that holds nothing.
But the owner had granted the other request before it read the withdrawal. It believes a holder that stands in a queue for as long as it hears its client, so this one never turned long.

**Fix.** While such a shard has requests out, the transaction counts as having something to report (`report` in `holder/progress.go`). A grant from there is then followed by the present state.

**Cost.** One more message after such a grant.

**Test.** `TestACallYieldsToAnIdleHolderThatWasGrantedItsKeyAsItStoppedWaiting` in `lab/sim/world/yield_test.go`.
