# A shard that fills its new owner above 95% spends the ration of a whole fleet

Ids: none (found later). State: fixed.

**Found by** a model-run review of the code.

**How it showed.** Ten large transactions moved to an owner that they filled to 95.5%. Another client with the same certificate was then refused, though there was room for short transactions. A model-run review of the fix found it.

**Cause.** Since [snapshots name callers](a-caller-of-many-clients-gains-a-ration-by-a-move.md), all the scarce memory that a shard takes by arriving counted against its callers at once. Above 95% that is more than a caller's ration, even if it had taken no scarce memory anywhere.

**Fix.** A snapshot names only the callers that have drawn on a ration at the old owner, since no other can gain a second one by the move. What the others bring counts against their clients, and against the caller from each transaction's next call, as it did before.

**Cost.** A caller whose shard comes from an owner with room gets a ration of what is left at the new one, also if it had one there earlier. A fleet is still refused above 95% once its large transactions have called again, or if it had drawn on a ration at the old owner: that is the ration of a caller, which [trust.md](../../docs/trust.md#what-is-not-prevented) describes.

**Test.** `TestACallerThatHadNoRationIsNotRefusedForWhatAMoveHasMadeScarce` in `internal/core/owner/memory_share_test.go`.
