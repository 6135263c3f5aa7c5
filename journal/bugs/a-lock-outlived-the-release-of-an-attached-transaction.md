# A lock outlived the `Release` of an attached transaction

Ids: none (found later). State: fixed.

**Found by** a model that read `Attach` beside a call for locks, and then showed it in the simulator.

**How it showed.** A prepared transaction asked for a key in a shard that was new to it, and its client was paused before the call returned. Another client attached the transaction and released it.
The key stayed held, against rules 16.1 and 27.6. Only the nodes' search for remains would have freed it, after 10 s or more.

**Cause.** The new branch was asked for its lock at once, but the others were told of it only when the call was about to succeed. So for as long as any part waited, no list led `Attach` to that branch.
The test of handing on attached until the name was unknown, which hid it.

**Fix.** A call asks for nothing until all branches list those in which it would take the first lock.

**Cost.** A prepared transaction's first call to a shard takes three round trips instead of two. It joins the key's queue only once the transaction's other shards have answered.
A client that fails in the first round trip still leaves an empty branch. That blocks nobody, but until it is cleared, `Attach` after the release gives `ErrAborted` and not `ErrNotFound`.

**Test.** `TestReleaseAfterAttachFreesWhatAnUnfinishedCallTookInANewShard` in `lab/sim/world`.
