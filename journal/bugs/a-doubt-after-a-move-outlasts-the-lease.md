# A transaction that is cut off during a move stays in doubt long after its locks have gone

Ids: none (found later). State: fixed.

**Found by** [the audit of the contract](../the-contract-audited.md).

**How it showed.** A client hears that a shard has left its owner, and is then cut off. The next owner frees its locks after 1.5 s. Its transaction is not mirrored, yet `Done` closes only after 10 s. `Err` is `ErrUnavailable` throughout, so nothing is trusted wrongly.

**Cause.** `longPatience` in `holder/trust.go` gives every such transaction 10 s, so that [a move aborts no far client](a-planned-move-aborts-a-far-client.md). Rule 17.8 says so, but only a mirrored transaction's 10 s were approved.

**Fix.** That patience ends once no node has answered the client for a lease, and five round trips if it is far. One that can still ask other nodes where the shard is goes on waiting for it.

**Cost.** A client that is paused for longer than its lease during a slow move is aborted, though its locks may have been kept.

**Test.** `TestATransactionThatIsCutOffDuringAMoveIsAbortedWithItsLease` in `lab/sim/world`.
