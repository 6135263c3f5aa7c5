# A standby was named after it had dropped its copy

Ids: none (found later). State: fixed.

**Found by** the simulator's comparison of each standby with its owner.

**How it showed.** The record named a standby that had nothing, until its owner found it silent. A failover meanwhile would have aborted the mirrored transactions.

**Cause.** The candidate was withdrawn and proposed again. It saw both records, and dropped its copy. The owner saw only the second, and took its old stream to be caught up.

**Fix.** A candidate is named only once it has answered a batch that was sent under the present record.

**Test.** `TestACandidateThatDroppedItsCopyUnseenIsNotNamed` in `internal/core/owner`.
