# A branch that a standby had shed was never copied to it again

Ids: none (found later). State: fixed.

**Found by** a model-run check from outside, of [the fix for a full standby](a-standby-with-no-room-discards-prepared-locks.md), which caused it.

**How it showed.** With two live nodes, a standby was full for 0.3 s. Eight seconds later it was almost empty and still lacked a durable transaction, which the owner's death then aborted.

**Cause.** A branch was shed for the life of its stream, and only another node could get a new stream.

**Fix.** While a standby lacks branches, its owner looks once a second which of them fit the reported room. Those enter the same stream again. The standby counts as lacking until it has acknowledged them.

**Cost.** That look reads the size of each shed branch. The answers of a branch that enters again wait for its image, as when it was first mirrored.

**Test.** `TestAShedBranchIsCopiedAgainOnceItFits` in `internal/core/owner`.
