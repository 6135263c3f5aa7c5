# A transaction that is cut off during a move stays in doubt long after its locks have gone

Ids: none (found later). State: open.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it shows.** A client hears that a shard has left its owner, and is then cut off. The next owner frees its locks after 1.5 s. Its transaction is not mirrored, yet `Done` closes only after 10 s. `Err` is `ErrUnavailable` throughout, so nothing is trusted wrongly.

**Cause.** `longPatience` in `holder/trust.go` gives every such transaction 10 s, so that [a move aborts no far client](a-planned-move-aborts-a-far-client.md). Rule 17.8 says so, but only a mirrored transaction's 10 s were approved.

**What a fix needs.** None was tried. The client could wait only as long as the next owner does, counted from the last word that a node keeps its locks.

**Test.** `TestATransactionThatIsCutOffDuringAMoveIsAbortedWithItsLease` in `lab/sim/world`.
